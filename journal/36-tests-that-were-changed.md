# A review of the fault tests that were changed

When a fault test fails, the system is fixed, unless the test itself is wrong. Then its replacement must be as strict,
and be checked apart from the change. This is that check, of every change to a test, a checker or a workload up to
ccc9412. Those marked † were made before the test's first commit, so only the result could be judged.

## Two had become too weak
**The 400 renames in doubt†** were given two "guest" directories, so that each parent had its shadows beforehand. The test
was wrong to expect 400 moves prepared at once, since all need the shadow that the first one casts. But the guests also hid
a real fault: casting a shadow locked the new parent *exclusively*. While such a move was in doubt, nobody could make a
name in that directory or walk through it, and only the names in doubt should wait.

| Remedy | |
|---|---|
| Cast shadows in a transaction of their own | Not built: that one can be in doubt just as well |
| A lock mode, `Casting`, that lets readers through and stops other writers | **Built** (3239580) |

`a_directory_move_in_doubt_leaves_its_new_parent_in_service` has no guests, and failed before the fix. Afterwards 6,000
seeds passed. What still waits: changes to the parent itself, and other moves that need a new shadow of it.

**The simulator's check that an open inode never goes stale** had excused every link and rename (d628f4d), because the
other end may be what is stale. It now excuses them only if that other end is not open too (c27b682).

Those two remedies, and 47adeac below, are this review's own, and have had no second check.

## The rest
| Test | Change | Verdict |
|---|---|---|
| `a_late_creation_…`† | Waits until the old segments are gone | Needed: only then does the late creation bring a trimmed one back |
| `without_the_fence_…` | Expects "acknowledged", not "successor" (6f5feb4) | Both matching panics report a lost record. The old word also matched a mere overlap of leases |
| Monitors' administration† | Which rank the standby follows | The tests had guessed it. They now assert it |
| The model of fencing† | A new invariant | Stricter: see [09](09-models.md) |
| `a_resumed_holder_…` | Cuts the holder off, where it paused the monitors (4b86cee) | Stricter: no order can be waiting in its socket |
| `a_retry_gets_…` | Waits for the newest journal object to go, not for all (b20f8fd) | The result must still come from a checkpoint. `what_crashes_leak_is_deleted_in_the_end` covers the older ones |
| `a_dead_client_is_found_…` | How the client gets its grant† | Sound, but the grant lapses in 2 s. The setup now goes on until it has a fresh one (47adeac); no assertion changed |
| `no_forged_replay_leads_out` | Waits 6 s first (ff3bede) | Stricter: a directory counts as shared for 5 s, in which the forger earns no grant |
| `a_file_that_is_open_…` | Names the blocks that must stay (b6665a6) | Stricter than "half of them" |
| `every_source_arrives_whole_…` | 180 directories, not 182 (d4b3817) | Counted afresh: 175 samples, 3 runs, 1 project and the top |
| Two regression scripts | Harsher settings (49a139c, 4838113) | Stricter, with the same deadlines |
| `three_successors_in_a_row_…` | A client comes late (bdb6186) | Stricter: the later phases now last long enough to die in |
| `a_link_in_flight_…` | No longer waits for the unlink, which the fix holds up (33eaa14) | It still fails with the safeguard taken out |
| `leaving_waits_for_…` | The heir, not any rank, must know what is held (fbd677e) | Stricter, with the fix |
| Tests of mounts | The shared harness's 120 s for a hang, not 90 s (953aac3); mounts start in turn (ed0a29e) | No promise rests on either |
| `statfs_works_while_…`† | `stat -f`, not `df` | The test was wrong. `df` first stats the directory, which must wait while its rank has no store. Tried: `df` and `stat` wait, `stat -f` answers |
| `a_migration_survives_…` | A third case (3271fa2) | The first two keep their 8 s |
| `a_directory_that_the_kernel_caches_…` | Removed (860aa0f) | With the feature that it tested |
| The simulator's needless takeovers | Excuses a server that was asked to stop (ad6d074) | Came with that new fault |
| The chaos search | A bound on work (091caf4); each lasting file alone (63a6f27); 20fc895 | The bound fails the run. Files are independent registers. 20fc895 mends a false alarm of a new, stricter rule, whose test still passes |
| Three planted breaches | Longer or other faults (4559d27, 6bfb26b) | The breach had not happened: see [26](26-planted-breaches.md). But the needless takeover became weaker, which [40](40-the-second-check.md) mends |

The short chaos run in the suite passes `--starved`, so it cannot fail on promises 17 and 19: see 40.

One benchmark was eased, though it is no fault test: `big-directory` has 16 bystanders at 160 calls a second, where it
had 4 at 200 (fef99f1). Figures from before and after do not compare.

## The test of an fsync on a full store (915ddd4)
It once saw `fsync` succeed after a failed write. The system was fixed ([16](16-file-contents.md)), and the test gained a second
write whose failure a `close` meets first. No assertion, limit or timing was touched, and the new part fails without the fix.

It was not quite as strict as before, though. The second write came before the test's last read, and to the same bytes. Had the
first failed write stayed visible, the failure of the second could have cleared it away unseen. The test now reads the file back
after each, so its first half is exactly the old test.

## From 915ddd4 to the last check
Every commit that took a line out of a test, a judge or the simulator was read.

| Test | Change | Verdict |
|---|---|---|
| `a_torn_tail_is_cut_and_stays_cut` | Plants real tears. Its old 120 cases must now halt the rank first (15a91d7) | The old test was wrong: it demanded that an acknowledged record be dropped in silence. All its assertions remain, so it is stricter |
| `a_follower_that_applied_…` | Abandons the tail first (15a91d7) | The cut now needs that. No assertion changed |
| `lose_two_ranks_amid_renames` | Waits for the old name to go, not for the reply (d150776) | The reply cannot now come while the participant is cut off. Both need a durable decision, within the same second |
| The simulator's judge of counts | Allows a count to miss an unanswered change, where it allowed any error up to the number of prepared transactions (d150776) | The old one excused a wrong answer. The new one is wider only in how many real changes may be missed at once, and it also checks the counts in a change's own reply |
| `a_silent_holder_is_redialed_…` | Split in two (ff4efcd) | It demanded the redials that fed the collapse. A broken path must now be redialed every second throughout. **Weaker on purpose** where the connection stands: one redial before an eviction, where there were several |
| `a_swamped_cluster_is_not_dialed_…` | Only a prompt answer lets the next rank be asked (ff4efcd) | It keeps the 210 ms. Its wait after the slow answer has no limit, so a client that never asked again would hang it, not fail it |
| The simulator's network | A client's connection breaks after 8 s on a cut path (ff4efcd) | This does help the client, but real sockets now do the same. Chaos's real partitions check that |
| `swamped_monitors_are_not_dialed_…` | 13 dials in 100 s, where it allowed 4 (9085659) | **Looser**, and rightly: a simulated seed showed that the rule which it demanded kept a client on an old map. The seed was left alone |
| `a_revoked_credential_is_dropped_…` | Expects `Revoked` before the close (0f509d9) | Stricter: it lists all that is heard, and there is still no map |
| `an_unknown_format_version_…` | Version 200, not 2 (9783e06) | 2 is now known |
| `a_mount_does_not_show_…`, `seeds.rs` | A read more (8fdd63d); a shared set-up (710faea) | Nothing was removed |
| `a_stream_of_links_starves_…` | Five linking ranks and other timings (ad9551e) | Harsher, but its two old cases were dropped. They still pass, and **are back** (dc2004a) |

**The `slow-store` benchmark** stops the OSDs for 440 ms, not 240 (e0fb7d2), and has a third rank (83adc2e). No check had failed: the
old stops never throttled a writer, which is what it is meant to show, and the standby had warmed up while the monitors hesitated. Both
changes make it show what it says. But the 440 was chosen to just fit the holder's lease, and the two sets of figures do not compare. In
particular the fall from 3.7 s to about 1 s until active should not be read as a gain of the system's: the third rank took a wait of the monitors away. The journal is
as long as before (36 to 39 MiB, against 38), so the replay is no easier. What throttles is the bound on waiting records, not that on the journal.

**Two changes are this review's own, and have had no second check** (ce59fc7). `a_late_count_is_noticed`, a planted breach that was less than an hour old, now has 16 clients and no
faults, since its partitions seldom let the breach show ([61](61-the-last-check.md)); its assertion is the same. And a closure of `a_drain_lets_an_imported_tree_…` became a function.

## `a_late_count_is_noticed`
Its author moved it from partitions with 6 clients to no faults with 16, and someone else read the change. It tests the checker, not the system: the planted
breach and the verdict demanded are the same, and the old load showed the breach in only 4 of 27 runs, the new in 11 of 11. Accepted. The campaigns' own load is unchanged.

## From `ce59fc7` to the final code
| Test | Change | Verdict |
|---|---|---|
| `no_holder_of_the_coordinator_replies_…` | Waits for the decision, not for the new name (63404c9) | The old test was wrong: it demanded the name before its count, which was the bug. The new one also shows that the decision was durable, and keeps its times |
| `a_link_count_may_lag_only_…` | Reads the old name first (63404c9) | Its story is now a breach, and a new test says so. The same three assertions |
| The simulator's judge of counts | A seen name ends the excuse (63404c9) | Stricter: it only ever lowers a deadline |
| `frequent_takeovers_…`, `seeds.rs`, `library/posix.rs` | A shared function; two more seeds; relative paths (1d1d247) | Nothing was removed |
| Chaos's load and faults | Three jobs, a kind of fault and its verdict (d662f0a, 363608f) | Only additions. The new fault excuses no error, eviction or deposal. For the few seconds that it lasts it excuses a slow takeover, as every fault does |
| `time_alone_does_not_count_an_unlink` | Replaced (a69c56a) | **Weaker, and the old test was not wrong.** The mount had begun to take the unlink of a thread that it cannot see as counted after 1 s. The system was mended, and the test **is back** with its 1.1 s (34be4f6) |
| `a_thread_that_asks_again_…` | Waits, where it polled (a69c56a, 34be4f6) | Its three cases remain, and a wait for the answer is new |
| The job of [the guide's run](57-the-guide-and-the-big-directory.md) | An unlocked `tail` may see a cut line, and one under a lock may not | The old job asked for more than close-to-open. But the new one is **weaker**, and passed with a real bug that the old one may have met. That was mended later (587dcdb), with a test of its own; the job was not run again |

## From `42b294f` to the final code
| Test | Change | Verdict |
|---|---|---|
| `a_zombies_commit_is_noticed` | Plants `IgnoredFence`, not `NoFence` (f0cb28f) | The old test was wrong: it demanded a lost commit in the record, though the breach can stop every rank before anyone reads one ([66](66-aiming-the-load.md#a-zombies-commit)). The options and the verdict are the same. But the new breach is louder, and chaos no longer met a missing seal at all. That **is back** as `a_missing_fence_is_noticed`, which accepts either a lost commit or a failed audit |
| The simulator's judge: handles, evictions, locks, lost changes, deposals | Fewer excuses ([69](69-a-handle-that-cannot-expire.md), [70](70-long-outages.md)) | Stricter: each new excuse lies within an old one. The exception is that a holder whose process is gone may always be replaced, as it must be |
| Its search | A second order before it gives up (398c467) | This doubles its bound on work, after a seed met that bound. It still passes only with an order in hand, so no wrong history can pass |
| `a_link_count_may_lag_only_…` | Shows the change by the directory's count (144fe45) | Its old story is now a breach, and a new test says so. The same three assertions |
| Its faults and workloads | `--jobs outages` (46c53a8) | Under the other jobs no new die is thrown, and no ambush is dropped. Workers store more blocks than they did, so a seed with a long absence can take a new path |
| Its network | Paths time out only in outages (ee8c8ce) | No simulated client had ever had the role for that, so the other jobs lose nothing. The earlier row on the network credits it with an effect that it did not have |
| Five scripts in `handles.rs`, one test in `mount/links.rs` | Moved | Unchanged. `the_purge_of_an_old_forward_…` no longer needs the stamp, but `a_census_from_before_a_drain_…` fails without it |

`a_missing_fence_is_noticed` is this review's own, and so is its fix of ESTALE in the mount ([71](71-the-link-count-that-the-kernel-keeps.md)). Someone else checked them at `5f54c3b`:

| | Verdict |
|---|---|
| `a_missing_fence_is_noticed` | Accepted as an addition, **not as a check of promise 8.** `Checked` means only that there was no audit or that the search gave up, so any wedged cluster would pass it. It is weaker than the old test of `NoFence`, whose strictness is now in `a_zombies_commit_is_noticed`. Its one run did show five cells with no order, and a run with the same options and no breach kept every promise. Unlike its neighbours it is also built for release, where there is no breach and it would fail |
| `a_name_that_comes_and_goes_…` | Sound. With the mount's part of 8ca3188 taken out it failed 3 runs of 3, with 43 to 50 ESTALEs in 3,000 removals; with it, it passed 3 of 3. It does not assert that any removal succeeded or was walked twice, and it tries no replacing rename |
| 8ca3188 | Accepted. A thread's mark now lasts until its next removal, so the mount cannot ask one call for two walks. No existing test was changed. Nothing tests its rule for the kernel's own threads |

Two doubts are from reading alone. A mark has no time limit: if the kernel itself ends a second walk, as with EISDIR, that thread's next look-up of the name gets a stand-in, whatever the call.
Most calls would get ESTALE for that and walk again. And a second walk's ESTALE becomes ENOENT only in the look-up and the removal, not in the `getattr`s that `default_permissions` adds.

## After `9bea9ff`
Three changes, checked by someone who wrote none of them. None touches a daemon or the client.

| Change | Verdict |
|---|---|
| `a_glimpse_is_noticed` runs 30 s of `lose-changes` (ab45750) | **Accepted.** The breach, the load, the judge and the verdict demanded are the same, and it has no seed. The old test was wrong to demand a finding from faults that lose no change for good: its author's record has 8 catches in 10, against 15 in 15. My one run had 4 findings, and the new test with no breach had none, so the fault does not raise them itself. The campaigns draw their faults as before, and so still say little about promise 4 |
| Only an eviction may end a session with blocks to commit (a46e2a3) | **Stricter:** it adds a rule and takes none away. With the client's wait taken out, 14 of 6,000 new seeds failed. But it raised five false alarms in 140,000 ([72](72-a-drain-under-a-writer.md#an-eviction-that-nobody-tells-of)). The worker calls `stay` itself, so this checks the machine, and not that the code for files does. `SessionEnded` is still excused after a worker has rested |
| That rule excuses an untold eviction by a retired rank (ebd84f5) | **Accepted.** The rule was wrong, since each of the five clients really had been evicted there. The excuse needs both an eviction that the judge found just and a retired rank. All 14 seeds still fail without the client's wait, and pass with it. It goes by client and rank, not by session, so an eviction that is noted twice could excuse a later session; that is from reading alone |

## In the second round
| Change | Why | Second check |
|---|---|---|
| `thirty_seeds_of_long_outages_pass` runs thirty more seeds if the first thirty had too few evictions | It demands more than 15 evictions, to show that the seeds are not tame. At `6c1af07` thirty seeds average 16 (130 in 240), so any change to the protocol's timing tossed a coin, and a change to file locks got 15. The same seeds must still pass, and the same totals be reached | Accepted. It still exercises more than 15 evictions and a lost change, with every seed judged. But it would notice tamer seeds only once they had half as many evictions |
| `without_the_fence_a_zombie_is_caught` runs all its fifty schedules, and demands that one loses an acknowledged record | It demanded that the first schedule to fail should fail in that way. One more operation on the store made the first fail by overlapping leases instead, which the same breach also causes. The breach, the seed and the schedules are the same | **Accepted.** The test is to show that the checker sees a lost record when the fence is gone, and it still cannot pass otherwise. Which schedule fails first was never a promise. It stops at the first that loses one |
| The setting of two regression tests of a link that waits for a vote takes a client's capability back before it cuts the client off | They need a directory that is half moved, and got it only if three look-ups were all answered before their read grant was durable. One more operation on the store changed that, and the move ran to its end. The faults and all that they assert are unchanged | Accepted. It adds one `chmod`, and both tests still require that rank 0 prepares, so they cannot pass without the half-moved directory |
| `depose_unawares`, in the simulator's `fencing.rs`, also cuts the client off from the other servers | Its tests need a client that has not heard of the successor, and require its calls to wait. A client with no monitor now learns of the successor from any server, and was rightly answered by it. The holder's faults, the calls, the times and the assertions are the same, and the planted breaches `NoLease` and `NoFence` are still caught by them | **Accepted.** Without the cut the client is no longer kept with the deposed holder. `no_lease` and `no_fence` both demand that these scripts fail, and they do |
| The simulator's reference allows ELOOP from a rename of a directory whose check would walk more than `Limits::tiny().depth()` levels | The limit on that walk is documented and now tiny in the simulator, and two seeds built trees deep enough to reach it. It is allowed only if the walk meets neither end of the move nor the root within 32 levels. A script checks both sides of the boundary | **It was less strict, and is mended.** It also excused ELOOP at 32 levels on ranks with the real limit of 4,096. The reference is now told the limit of the run. That mend (b3aad8b) was read by someone else, and is accepted: it only narrows the excuse, to the two walks that the rank makes |
| Every tenth seed of `--jobs mixed` runs as `--jobs large`, and seeds with tiny tuning have tiny limits | No test had failed. It adds deep trees, large files and drains to those seeds, so that the usual run reaches the new branches | **Accepted.** Those seeds keep every call and fault that they drew, and gain some. About one seed in seven still has the real limits. They keep the kinds, though, and not the same course, so the suite's 300 seeds are now 270 mixed and 30 large. No mixed seed in `seeds_that_found_bugs_pass` is among those changed |
| `a_seek_proves_nothing_if_another_size_was_told_before_its_look_up` is replaced by `a_size_is_renewed_if_another_was_told_since_the_kernel_surely_had_it` and `after_a_lock_while_a_change_waits_in_the_top_directory` | It held the seeker back behind the top directory's lock while rank 0 was down. That wait was itself a defect, and the second new test forbids it, with the same fault ([96](96-workarounds-that-watch-nobody.md)). The first tells the kernel the same two sizes, and demands one renewal and then none, as before. Sizes told *during* a renewal are now checked only by the unit test in `kernel/sizes.rs` | Accepted. The old test could not stay, since it needed the wait that is now forbidden. The demand of one renewal and then none is the same, and the unit test has another size both before and after the touch's answer |
| Chaos's stranded `zombie` also cuts its clients off from the other servers | The fault is to keep clients with a deposed holder for longer than a cache lease. They now learnt of the successor from other servers after 5 s, and the planted `NoLease` gave 1 finding where its last record had 28. Its length, its share of the draws and every check are the same | **Accepted,** from reading. Only the stranded quarter changes, and it gains cuts and loses none |
| In the simulator's workload, an evicted client uploads its block like any other (`0c6d507`) | It used to skip the upload, because the block would have leaked. The audit, which requires the pool to equal the files' extents, is the same ([79](79-sweeping-without-listing.md)) | Stricter: a guard on the workload is gone, and no check is changed |
| `a_client_that_reaches_only_a_deposed_server_reads_nothing_old` starts its standby after the reader is cut off, and pauses the successor and the monitors before the reads | A client now learns of a takeover from any server, so the reader reached the successor and got right answers, which the test forbids. The assertion is the same: no answer at all | **Accepted,** from reading. The deposed holder is resumed as before, and any answer to either read still fails the test |
| `a_dead_client_is_found_from_the_warning_and_evicted` reads the client's id from `client list` | A client no longer chooses its id | Accepted. Every assertion is the same, with the id that the rank gave. It no longer evicts by an id without its leading zeros |
| The simulator's judge of contents lets a killed job's write lie on top of another client's later one, if that job was killed too before it flushed, or had overwritten those bytes on its own client | Seeds failed on it, and the rank has nothing to order the two by ([81](81-contents-in-the-simulator.md)). It is a known gap in `docs/promises.md`. The planted `LateOnTop` is still noticed | Justified: both jobs saw the same version, and a living job's bytes are excused only where the second killed job replaced them. It was too wide, since it excused any later write that was never flushed. It now demands that this job was killed, and that no other client had seen the write by then. It is still a gap in promise 28, and not a promise kept |
| The simulator's run of contents gives each call 60 s after the last fault, where it gave all jobs 60 s together. Its logs are shorter, and no chunk is written at both ends | Seeds that were making steady progress, in fetches of 32 bytes, ran out of time before the test had ever passed ([81](81-contents-in-the-simulator.md)) | The deadline is justified. Nothing promises a rate, and it runs from the oldest call that waits, so others' progress hides no hang. The workload is justified too, since one block of 4 MiB takes 131,072 tiny fetches, but it is **not** as strict: the simulator never compacts across a wide hole, and nothing was added in its place |
| The simulator's judge of contents no longer takes a killed job's write to replace the *length* that an earlier write gave the file | Five seeds failed on it. The judge allowed a living job's bytes on top of a truncation that raced with them, but not the length that holds them ([81](81-contents-in-the-simulator.md#one-seed-in-4000)). Bytes are judged as before, and so is a length that a truncation replaces | Accepted, from reading. A write can only lengthen a file, so the old judge forbade a length while it allowed the bytes in it. Stamps are unique in a file, so the excuse cannot apply to a byte, and an owed truncation that follows the earlier write still replaces it. No planted breach aims at this rule |
| The hostile run's last kill waits until the holder is running | In 5 seeds of 20,000 it killed a server that the storm had just killed, and the simulator itself then stopped at starting it twice. The kill still happens | Accepted, from reading. It puts off only a kill of a server that is already dead, and tries again at every step. But nothing asserts that the kill happened before the run ended |
| The simulator's reference keeps the later of a file's time and a write's (`f8a3957`) | It took the write's, as the rank did, and a late commit that moved `mtime` backwards was one of the defects | As strict. It still predicts one time to the second, and a time that went back would differ from it |
| `breaches::no_lease` looks for its random seed under `--jobs zombies` | Among the mixed seeds the first to notice the breach was 367, and then 458, of the 2,000 allowed, so any change could have left none. Of the first 100 aimed seeds, 9 notice it ([107](107-a-second-reading-of-the-rank.md)). The breach, the script, the verdict and the demand that the seed passes without the breach are the same, and the mixed seeds draw what they drew | **Weaker, and the old test was not wrong:** it would still pass. With `NoLease` planted at `db03b99`, 5 of the first 2,000 mixed seeds noticed it, the first being 452, which passes without it. The aimed seeds are a real gain, since 2 of the suite's 20 notice it. But nothing now demands that the mixed seeds can, so the move is **rejected as a replacement**: the test should look among both, and now it does |
| The short chaos run on RADOS, `nobody_has_seen_the_changes_that_are_lost` and chaos's planted breaches pass `--no-jobs` (a544aba) | Chaos now runs jobs on file contents unless it is told not to | Accepted, from reading. The option keeps the load that they had, and their times, faults and verdicts are the same. So none of them checks contents on RADOS |
| Chaos draws three more kinds of fault, and its judge excuses an eviction from the start of `evict-by-hand` | The new fault evicts a running client on purpose | Accepted, from reading. The excuse is for that client alone, and the old faults keep their weights, though a seed that may draw the new ones takes another course |
| `no_forged_replay_leads_out` and `no_guessed_inode_leads_out_…` forge tokens and receipts, where they forged names and times | The protocol's proofs changed | Accepted, from reading. The kills, the forbidden changes and the assertions are the same. The receipt is blank, so these replays are judged as new changes, and a true receipt on another change is left to the hostile client |
| `a_full_window_holds_changes_back_…` is replaced by a test of one user's share, and `truncating_a_vast_file` demands one change, not several | A user now has three quarters of the window, and a truncation is done in one change | Accepted, from reading. Both follow the design, and neither has a fault. The first still holds a change back until another is safe, and the second now reads every page of extents that is left |
| `caches_are_coherent_through_takeovers` waits for two more rounds before each crash, as well as for 400 ms | It demands more than three rounds, to show that it was not idle, and so demanded a speed of the disk. That guard failed twice on a machine with a load over 200. No read was wrong. The crashes, the rounds and every assertion are the same | Accepted in what it asserts, from reading: nothing promises a rate, every read is judged as before, and each of the first two takeovers must now be followed by a whole round. But its timing is **weaker in one way**. Whenever two rounds take over 400 ms, the crash is begun just as a round ends, so it no longer falls at a chance point of the round, or on clients that are still recovering from the last. Waiting for the rounds first and the 400 ms afterwards would give back the chance point. It now does |
| Before it had ever passed, the run of sealing stopped making calls on the clients that the storm adds only to revoke | Six seeds of the first 200 failed on "the credential has been revoked", which was the right answer. Other runs leave those clients alone too. No check is changed | Accepted, from reading the present code, since the earlier form was never committed. The storm revokes only a client that it has just added, so refusal is the right answer, and every client of the plan still makes calls. No seed of sealing revokes a client that holds a tree or is sealing one |
| Before it had ever passed, `a_removed_tree_goes_whole_whenever_the_holders_die` also kills at each message between ranks | It asks for ten steps to interrupt, and the first kinds of step gave seven. The ten is unchanged | Accepted, from reading the present code, since the earlier form was never committed. One more kind of step only adds places to kill, each run has the same assertions, and ten steps are still demanded |
| `setting_attributes` expects EPERM, where it expected EACCES, when a stranger sets one time alone to the present. Calls of `allocate` in tests name a caller (`7dd8a83`) | The old answer differed from a local disk's ([106](106-against-a-local-disk.md)), and `allocate` now takes a caller | Accepted, from reading. Linux gives EPERM there, so the old test was wrong, and EACCES is still demanded when both times are set. The calls of `allocate` keep their ranges and assertions |
| The differential test tolerates more pairs of errors: ENAMETOOLONG and ENOTDIR for ENOENT in a removed directory, and ELOOP or ENXIO for EACCES from `O_CREAT` on a link or socket (`449eeb4`, `f7597d2`) | Eight long seeds failed on them, and the kernel gives these answers ([106](106-against-a-local-disk.md)) | **Weaker,** from reading, but only where both calls fail, and the differences are documented. Both rules are wider than their reasons: the first does not ask that *another* mount removed the directory, or that the name is long or ends in a slash. The second does not ask that the directory is sticky, so it would also excuse a missed check of permission on a socket or on the way to a link |
| The differential test draws no sticky bit if any of `fs.protected_symlinks`, `protected_regular` and `protected_fifos` is on (`449eeb4`) | Without `default_permissions` those guard nobody on a mount, so the answers would differ | **Weaker,** from reading. Most distributions turn them on, and there it silently stops comparing the sticky bit at all, even for removals and renames, and on a mount with `default_permissions`. With all three off, the seeds draw what they drew |
| The differential test makes an `fstat` of the directory before it creates a set-group-id program there, and root now makes every such `fstat` (`f0e0ab6`) | A seed failed because the kernel took the bit by the directory's old attributes | **Weaker,** from reading: the old test found a real difference from a local disk, and the workload now steps around it. The step is narrow, and the mode is still compared. It is a documented gap, and not a defect mended |
| The differential test's kill waits until the victim's threads and descriptors are gone (`058ac57`) | Two seeds called `up` while the victim was still dying | Accepted, from reading. The fault was the test's own. The kill, the demand for a successor and its deadline are the same |
| Three tests in `mount/sealed.rs` gain a writable mapping, a mount with root squashed, and a kill of a holder (`4933d7d`) | To cover more | Stricter, from reading. Nothing was taken out |
| `jobs_keep_their_version_while_a_new_one_is_published_and_its_space_comes_back_after_them` runs only with `--ignored` (`0098369`) | It takes about a minute | **Rejected,** from reading: the test was not wrong, and nothing replaces it. It is the only test that runs `seal --remove` under a mount's jobs, it has a kill, and [109](109-letting-go-of-a-removed-tree.md) rests on the three planted defects that it notices. The usual run no longer makes that check, so the `#[ignore]` should go. It has gone |
| The simulator's judge of contents demands that an opening goes on failing after an `fsync` gave EIO, and no longer asks for a separate fault to explain those failures | The two judges disagreed about an opening that began after an eviction and whose `fsync` reported another's loss. Chaos demanded that its `close` fail, and the simulator that it succeed. Only a silent `fsync` could satisfy both, and that would hide a loss. The system now does as chaos demands. The first failure must still be explained | **Weaker in one way,** from reading: any earlier trouble of that client, however old or often reported, excuses an `fsync`'s EIO, and that now excuses the opening's later writes and `close` too, so a stale EIO that spoils a healthy opening passes where it used to fail (chaos wants a fault within the opening's life). The old test did contradict chaos for an opening with unsynced writes, and the new demand is stricter, but neither chaos nor promises 10 and 26 ask that an opening which wrote nothing go on failing. To be as strict, it should excuse those later failures only if the opening met trouble itself, or the EIO reports a recorded loss that is new to it and that no sync had reported before it was opened. The list of calls that must go on failing then gained `fallocate`, which seed 5,406,724 showed to be missing; that part has had no second check |
| The simulator's judge of contents excuses an opening's failures after an `fsync` gave EIO only if its client met trouble in the opening's life, or knew then of a lost reply that no sync had reported, or of one in that very file whose minute ([122](122-who-hears-of-a-loss.md)) had not run out. A sync that reports an old loss no longer counts as a new trouble | The remedy that the check of that rule asked for. The second sentence closes a circle: the stale EIO would otherwise have excused itself | Stricter, from reading. It adds a demand and drops none, and a sync's own report no longer counts as a trouble |
| `a_killed_jobs_allocation_does_not_lengthen_what_its_rerun_truncated` moved to `contents/tests.rs`, and makes its cluster and its file by hand, where it drew them from seed 0 | To share a rig with two new scripts. The cut, the calls and the assertion are the same | Accepted, from reading. The cut, the calls, the ten seconds and the assertion are the same. It was not run against the old defect |
| Tests that knew the cache lease to be 10 s now know it to be 1 s ([123](123-a-lease-of-one-second.md)). In `absent_clients.rs`, a change must still wait for an absent reader, now for 0.8 or 0.9 s and not 5, and must be done in 2 s and not 12 or 13; the links that must not wait get 100 ms and not 1 s. `confined.rs` opens straight after its look-up, and `hits_last_until_the_revoke` asks one question after its idle minute | The lease changed | Accepted, from reading. Each upper limit is tighter, and each wait that is demanded is a larger share of the lease than it was. The two reordered scripts keep their assertions |
| The client's `a_lapse_is_for_good_even_if_no_timer_saw_it` and `capabilities_outlive_a_takeover_while_the_lease_runs` are replaced by four tests | A lapse no longer empties the cache. They still demand that nothing is read without a lease. What made emptying necessary is now checked by `cache_leases.rs`, with three planted breaches | Accepted, from reading. What went is the demand that a lapse empties the cache, which is no longer the rule. No hit without a lease is still demanded, also when no timer ran and after a late answer. The scripts did not cover two ways of coming back to a successor, which [150](150-an-outside-check-of-the-caching-rules.md) adds |
| Two scripts that need a change to wait several seconds for a cut-off cache, in `health.rs` and `regressions.rs`, first slow the store so that the client has a long lease. The first is split in two | Otherwise the wait is over too soon. The assertions are the same | Accepted, from reading. Both still assert that the change is waiting at the moment that matters, so neither can pass for want of a long lease. The split adds a limit of 2 s |
| `race_a_late_replay`'s last assertion is a `promise!` | With `NoGrants` planted, the rival's create no longer waits for a read grant until the replay is back, so this line notices first. Its condition is the same | Accepted, from reading both forms. The faults, the times and the condition are the same, and only the words of the failure differ |
| Three tests in the client's `connections.rs` silence the client's monitor before they expect it to dial the others, and allow it a second (`an_overdue_request_…`, `a_prompt_takeover_…`, `extra_subscriptions_…`) | The rule changed: a worried client first asks its own monitor ([132](132-twelve-thousand-cold-clients.md)). The first now also demands that a monitor which answers is enough | Accepted as a change of rule, from reading, but **looser in time:** a client whose monitor is silent must dial the others within 1,050 ms and not 350, and the first test no longer says how soon it may. The limit on dials is the same, and the third test still provokes them |
| Tests that need a block write more than 64 KiB, where they wrote 8 to 64: two in `bad_store.rs`, and one each in `ceph_keys.rs`, `library/contents.rs`, `mount/exits.c` and `mount/waiting.rs`. Two scripts of the client set `small_file_bytes` to zero | A file of up to 64 KiB no longer has a block ([118](118-small-files-through-the-rank.md)). Faults and assertions are the same | Accepted, from reading. Only sizes changed, and at the old ones these tests would no longer meet a block. A *small* write that fails in a full store is no longer among them: [149](149-an-outside-check-of-small-files.md) tried that by hand |
| In chaos, the lasting files that had 4,800 bytes have 65,600, and half of those that had 8 have 4,800. Half the runs of `outputs` write after a hole of 64 KiB. In the simulator, half the jobs' bare commits set the mtime as well, and every fourth opening follows a listing | To keep blocks in those loads, and to cover packs, reading ahead and times that go with a commit. No judge is changed, and one is added for those times | Accepted, from reading. No judge is looser, and half the lasting files still have a block. Only half the runs of `outputs` now do, and the other half test packs |
| The scenarios on RADOS (`rados.rs`) run with an erasure-coded data pool | It allows less than a replicated one, and a second Ceph cluster would add two minutes. The store's own tests, and chaos on RADOS, keep the replicated pool | Accepted, from reading. No scenario was taken out or changed, one was added, and the journal's pool is as it was |
| The simulator's check of the data pool lists only `block.*` for blocks, and checks packs apart: none lost, none miscounted, none leaked | Packs lie in that pool too ([137](137-packs.md)). A retired rank is only checked for the packs that its manifest knows | As strict for blocks, from reading, and packs had no check before. **Weaker in one way:** the old rule refused any stray object, and the new one does not see one that is neither a block nor a living rank's. That hides the leak after a retirement which 137 admits |
| `Accident`, in `library/outages.rs`, restarts the standby before it kills the holder, for its two older tests | They demand that a dead client's directory stays locked, which now happens only if the witness is lost too ([126](126-witnesses.md)). Their times and assertions are the same. A third test lets the witness live, and demands the opposite | Accepted, from reading both forms. The two older tests keep every time and assertion, and now reach the lock by the only way that is left. If the standby took over before its restart they would fail, and not pass by mistake |
| The chaos tests of `NoReplay` and `NoGrants` pass `--witnesses 0`, and `lose-changes` also kills the standbys | With a witness a killed holder leaves nothing to replay, lock or lose, so they would notice nothing. The breaches, lengths and verdicts are the same | Accepted, from reading both forms. With `--witnesses 0` these are the runs that they were. `lose-changes` kills more, and excuses nothing more of the clients |
| The simulator's seeds draw 0, 1 or 2 witnesses, four more kinds of fault (three of witnesses, and `StrandAlone`), four more moments to strike, and a burst of calls when a stream opens | To cover witnesses. It deals every seed anew, and none of the first 2,000 mixed ones then noticed `NoLease`: a witness that is asked cuts a deposed holder off. `StrandAlone` aims at that breach. No check was changed, and older scripts run without witnesses, as before | Accepted, from reading: no check or bound changed, and `NoLease` must still be noticed among mixed seeds. But most seeds now have a witness, so they reach replays less often, and `--jobs intents` makes up for that ([141](141-an-outside-check-of-early-replies.md)). One change has no row: within this work six breaches of the witnesses' rules went from "by a script and by chance" to "by a script". That is **weaker**, and the suite does not show that seeds would find their like |
| Chaos's usual jobs gain `publish`, `meddle` and `launch`, with rules of their own and a last change by the audit ([136](136-chaos-seals-trees.md)). So `a_short_run_of_jobs_keeps_every_promise_about_contents` runs them too | Chaos did not seal. No older rule, limit or job changed, but the same seed now draws other calls | Accepted, from reading. No older rule or limit changed. The older jobs get a smaller share of each mount's turns in a run of the same length |
| Three scripts in `shared_directories.rs` are replaced. A dead sharer with no witness now blocks its whole directory, where it blocked only its own names and files. Setting a shared directory's times, or changing another's file, must wait only if it races | Prefix grants are gone ([142](142-intents.md)). The first asks less of the system without a witness, by design. The other two now stage the race, the times in both orders | The second and third are accepted, from reading both forms: what they forbade is now allowed only without a race, and they forbid it with one. The first is **weaker**. The old test was not wrong: the system has given up what it checked, that a dead sharer's neighbours can go on making names. No promise of correctness rests on that, but a cluster with no spare server now waits 45 s where it did not. Every call that had to wait must still wait as long |
| The database's `damage.rs` no longer demands that a damaged table halts the holder. It demands that the holder names the object, in the same words | A table's damage now costs only its own rows ([139](139-damage-stays-small.md)). `damaged_tables.rs` harms every table object in five ways, and checks every answer | **Weaker** than it had to be, from reading. For tables it is right, and `damaged_tables.rs` checks more answers than the scan that went. But the change is in `damage_found`, which the tests of the journal, the manifest and the ledger share. They too would now pass if a holder went on and only named the object, even `damage_to_any_byte_of_an_earlier_segment_halts`. It should accept a living holder only if the message names a table. That has since been added, as the checker worded it |
| `inspection_adds_up_to_the_rank_and_finds_damage` lets compactions end, and then flips a byte in each table object, where it flipped one in the first | It assumed that the first object counted. Once the scrub's reads had changed its schedule, that was one which a compaction had already taken its rows from | Accepted, from reading. It demands the same error of every table object, where it tried one. It no longer inspects a damaged table in the middle of a compaction, which the old test did only by chance |
| `a_dead_client_is_found_from_the_warning_and_evicted` restarts the other servers before it kills the holder | It needs a job that waits for a dead client's intent, which a living witness now prevents. Its assertions are the same | Accepted, from reading: only the staging changed. The later row for this test replaces it |
| A warm takeover may make eight more operations on the store than its five, if they are the seals of the fences ([124](124-a-lease-without-appends.md)) | They are new, and run side by side with the manifest's | Accepted, from reading. All else is still held to five. It counts any operation on a fence, and does not check that they are seals or run side by side |
| In the simulator, three in ten stranded holders now lose only their journals, and not the whole store. In chaos, `lose-changes` rests for 4 s after each fault and not 13 | The first reaches the fences. The second was always a cache lease and 3 s | Accepted, from reading. The old blow is still seven in ten of its kind, and the new one gives a deposed holder more means to answer. The rest in chaos is the same expression as before |
| Under `--jobs intents`, a client looks up both names after each exchange | The search for an order gave up on 6 seeds of 35,000 ([141](141-an-outside-check-of-early-replies.md)). The calls, the faults and the judge are the same, and the new reads are judged too | Accepted, from reading. It only adds reads, by the exchange's own client and after its reply, and they are judged. They shift the schedule, so the six histories on which the search gave up remain unjudged |
| `a_dead_client_is_found_from_the_warning_and_evicted` runs on a cluster with no witnesses, and earns its intent just before the kill | Restarting the other servers raced with the takeover on a busy machine, and so did the intent's two seconds with `client list`. It failed three times so. Its assertions are the same | Accepted, from reading. The assertions and deadlines are the same, and with no witness it is the scene that was first written. The race was in its staging. It no longer shows that a *lost* witness leads to the same wait |
| Chaos excuses a change of unknown fate if the store was full at any time before it was settled, and not only before its reply | Seed 12604: an `fsync` rightly failed for lack of space in the data pool, which leaves the changes before it unknown. The audit still reads their names | **Weaker,** from reading, though the old rule was wrong: it blamed a change for an `fsync` that rightly failed. Each failed `fsync` must still be explained in its own span, and a discarded change is never excused. But the wider span also applies to the library's changes, which no `fsync` settles, and a full data pool excuses as much as a full metadata pool. The audit accepts such a name either way, so it would not see one lost. *Narrowed since, as that asks:* only a change that a failed `fsync` left in doubt is excused, and only if the store was full during that `fsync`. The narrowing is accepted, from reading. The library's changes are held to the first rule again, and an `fsync` that fails without cause is still a finding of its own. What remains is that a full data pool excuses as much as a full metadata pool, and that the `fsync`'s error need not be ENOSPC |
| The simulator's judge takes all that a client read of a snapshot as one read, made while that snapshot was asked for ([145](145-snapshots.md)) | Those reads show the past, so they cannot be judged at their own times | Accepted, from reading. Other clients are judged as before. The new rule is stricter than theirs: every fact and refusal must hold at one instant, no count may lag, and no lost change is excused. But a snapshot is read only after the faults have healed, with at most one more kill. One that was scheduled, removed during the run or given up on is never read, and a block is only checked to exist |

## From `324734a`
Most changes have their verdict in the **Review** of their bug's entry. These were made by the reviewers themselves, and then read by somebody else.

| Test | Change | Verdict |
|---|---|---|
| `appends_that_a_full_store_refused_are_not_read_as_zeros` | Accepts ENOSPC or EIO at the refused place until the writer has been told, and makes three more reads | Stricter about zeros, but **weaker in one way:** the old read had to succeed. It did so by hiding a write that had been accepted, which is B40. That has been undone since, and no read may fail again. The case of [B36](README.md#bugs) holds what is wrong with the error |
| The simulator's judge of such reads | Excuses only ENOSPC, and no read beyond the refused write | Stricter than the excuse that came with B40 |
| Three scripts of G1 | One is left, which demands that no purge passes over a client | It demands what the expected failure did. The other two demanded a purge without proof. The wait that they bounded is open again, under H5 |
| The test of clients' Ceph keys | The owner's key is refused too, so a daemon's does the damage | Stricter. The read of a damaged block is checked as before |
| `a_stopping_holder_serves_…` | It must stay until it hears of a successor, and a second test bounds that | The old one demanded the exit that caused E24. As strict |
| The case `waiting_drain_stops_all_freeing` | A session holds the drain up, since a lock no longer does | As strict, and it now asserts that the drain waited |

## From `8c7dbf9`
Again most verdicts are in the entries. These were read by somebody who did not make them.

| Test | Change | Verdict |
|---|---|---|
| `up_starts_whatever_is_missing_and_down_keeps_the_data`, and the test of clients' Ceph keys | The mount is kept busy by a process of its own, and the other unmount waits until it is free | As strict. The first had failed with EBUSY among the other tests, whose children copy its descriptors, and passed 48 times in 48 alone |
| The case `kernels_checks_wait_for_rank_0` | Its job has 120 s and not 5, while rank 0 stays stopped | It still fails if the job needs rank 0. The 5 s are kept by a twin, which CI does not run |
| The cases beside a stalled rank, and those of B31, C19, E19, G8, G32, H11 and I2 | They wait for conditions where they slept, and another job keeps an intent alive | As strict: only the staging changed |
| `failover_reports_its_stall_and_can_be_plotted` | The benchmark measures its load until there is some | The test is unchanged |
| The simulator's judge of contents ([A123](bug-A123-the-judge-of-contents-knows-no-refused-read.md)) | A read may give EIO to a job that has lost a change to that file, and has not been told | Accepted. It excuses what A161's mend does, and only after a loss |
| The short runs of chaos, as the review of [I21](bug-I21-short-runs-may-do-too-little.md) left them | Only a lack of what the draws decide leads to a longer run | Stricter than I21 first was. No broken promise is ever run again. A planted breach may be missed in a run that did very little, where that used to fail the test |
| `tear` in the database's `damage.rs`, and the case `older_segment_after_every_daemon_has_died` | The bookmark goes back by the torn bytes. The case holds the bookmark, and accepts a sync that waits for it | As strict for E2's mend: nothing that was told to be safe may be missing |

## From `1a1109b9`
These were read by somebody who did not change them.

| Test | Change | Verdict |
|---|---|---|
| C9's `interrupt_in_a_debugger_…` | It waits until the holder has stopped, and the program waits for its signal | As strict. With the mend taken out it failed 3 times in 3, with EINTR and then EEXIST |
| C82's `use_after_a_move_and_removals` | It waits for the count of inodes to rise before it waits for it to fall | Stricter: an early count can no longer pass for the purge. The case of the listing is no longer expected to fail, and demands the same |
| C180's `getcwd_names_a_moved_directory_that_was_removed_here` | No longer expected to fail. It asks `getcwd` for up to 20 s, and makes its `mkdir` afterwards | Stricter in that no relative path comes first. **Weaker in one way:** the old case wanted ENOENT at once, and this one would pass if the `rmdir` did not wait for the helper. The mend waits only a second, so no test can demand that of a busy machine. A twin that CI does not run now does |
| C97's `an_unseen_callers_rename_…` | A second rename, under the same limit of 4 s. It is run by hand, and is no longer expected to fail | Stricter, but CI no longer runs it, so nothing there guards the mend |
| C30's cases of a name outside and of a read-only mount | No longer expected to fail. The first asks on four mounts, and about a pipe and a failed seal too | Stricter. The old demands are among the new |
| `every_harm.rs` | It also harms the sequels `map-after.*`, and counts them as expendable | As strict: no object that it harmed before is excused more. After harm to a sequel no call may fail or wait, and the revocation must hold. But `rankfs check` need not name the sequel, so the test's "no harm goes unseen" is not shown for those. A harmed sequel beside two older copies of the map is not staged |
| Two tests of `no_generation_comes_twice_…` in `backups.rs` | They lose the restore's claim by `rm -r`, and not `rm` | As strict. A claim is now changed once, which gives it a directory in the local store. The whole object is still removed, and the assertions are the same |
| The cases `removed_tree_stays_on_an_older_kernel_that_may_not_list_it` (D10) and `snapshot_keeps_what_was_written_after_it_and_moved` (F11) | No longer expected to fail, and run by hand | As strict: their bodies and limits are the same, and both pass. CI runs neither now. F11 has a script in the simulator instead, but CI has no test of D10 on an older kernel |
