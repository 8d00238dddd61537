# C94. A name can leave a directory before another rank's directory has counted it

State: closed: the rest is no wrong answer

**How it showed.** In the simulator. A rename between ranks had committed, and the new directory's rank had not heard so. A third client found the old name gone, and then saw the new directory's old size and times. The rename had not returned, and the new name and the listing waited.

**Cause.** Readers of counts wait for nobody, so that no path waits for a dead coordinator. Of two ranks, one must apply the change first.

**Tried and failed.** To keep the old name locked until the new directory's rank has counted, as is done for a file's link count. That hid the order. But then the old name and its directory's listing wait whenever the other rank is cut off or dies, though their own rank knows the outcome.
`two_ranks_die_amid_400_renames_and_the_first_back_serves_all_but_the_names_in_doubt` and `a_rename_that_is_applied_late_does_not_move_a_time_that_was_set_after_it` both failed, at steps that read such a name. It would make more calls break the promise that those which need only other ranks go on, so it was undone.
The two directories' counts would also still have disagreed. While the ranks cannot talk, one of them must either wait or answer by what it has.

The other way was then tried: a `stat` of a directory waits while a transaction may change its counts. The old counts no longer showed, but the `stat` waited for a coordinator that was dead or cut off, even where the change aborted.
`a_change_that_aborts_is_never_seen_and_leaves_no_trace` and `no_holder_of_any_rank_shows_a_changed_name_before_the_link_count_has_changed` failed at such a `stat`, so that was undone too.
A rank that has prepared and hears nothing cannot tell a commit from an abort, and the coordinator cannot tell whether it has heard. So every mend makes some reader wait for a rank that is down. A wait with a limit would close the gap only while both are well, and was not tried.

**Tried again.** Only a `stat` of a directory was made to wait, and no step of a path and no listing of its parent ([the patch](bug-C94-a-stat-waits.patch)). The scene below then no longer failed, and the random seeds passed. Three scenes failed: the same two, and `a_directory_move_in_doubt_leaves_its_new_parent_in_service`. Each demands that a directory on a healthy rank answers while another rank is down.
Those scenes are right, so the patch stays out. Renames between ranks are promised to be all or nothing once recovery has ended, and other ranks to keep serving until then. With the patch, one rename in doubt would stop every `mkdir -p` and `ls -l` of that directory.

**Test.** `a_name_does_not_leave_before_the_directory_that_gains_it_has_counted_it` among the simulator's scenes, which is expected to fail.

**Cost.** None.

**Closed** in [489](489-checking-the-proofs-about-names.md), with the evidence.
