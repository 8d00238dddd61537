# C94. A name can leave a directory before another rank's directory has counted it

State: open

**How it showed.** In the simulator. A rename between ranks had committed, and the new directory's rank had not heard so. A third client found the old name gone, and then saw the new directory's old size and times. The rename had not returned, and the new name and the listing waited.

**Cause.** Readers of counts wait for nobody, so that no path waits for a dead coordinator. Of two ranks, one must apply the change first.

**Tried and failed.** To keep the old name locked until the new directory's rank has counted, as is done for a file's link count. That hid the order. But then the old name and its directory's listing wait whenever the other rank is cut off or dies, though their own rank knows the outcome.
`two_ranks_die_amid_400_renames_and_the_first_back_serves_all_but_the_names_in_doubt` and `a_rename_that_is_applied_late_does_not_move_a_time_that_was_set_after_it` both failed, at steps that read such a name. It would make more calls break the promise that those which need only other ranks go on, so it was undone.
The two directories' counts would also still have disagreed. While the ranks cannot talk, one of them must either wait or answer by what it has.

**Test.** `a_name_does_not_leave_before_the_directory_that_gains_it_has_counted_it` among the simulator's scenes, which is expected to fail.

**Cost.** None.
