# C160. A slow walk through two directories that have moved gives ESTALE

State: a limit of FUSE

**How it showed.** In seed 157040 of [journal 157](157-an-outside-check-after-the-third-mends.md), a read of a file by its path waited 1.4 s for a takeover, and gave ESTALE. Another client had just moved two directories on that path, and given two of them new owners.
Seed 157015 had the same after a move and a wait of 1.8 s, but its mount was evicted too.

**Cause.** By reading, and by the case below; the runs' records do not show the kernel's requests. If the kernel cannot move its entry for a directory, it walks the path once more, and only once. The mount remembered that a thread is on its second walk for just a second (`has_a_second_walk` in `mount/src/kernel/moves.rs`).
[C83](bug-C83-a-slow-second-walk-gives-estale.md) keeps it from trying the same directory again. But after a longer wait it tried the next one on the path, and that failure reached the caller. The pairs of [C81](bug-C81-two-reasons-to-walk-again.md) went by the same second.

**Mend.** Whenever a thread may be given ESTALE, the mount notes from `/proc` which call it is in, and how often it has slept. After the first second, it is still taken to be on its second walk if it waits in that same call,
however long that has taken (`mount/src/kernel/stale.rs`). The calls of a loop can all look alike, so 256 more sleeps end that too. One mechanism serves failed moves, new permissions and every other ESTALE.
A thread whose move has failed is also no longer cleared of that because the helper has made the move since. That was found by reading, and has no test.

**Test.** `a_thread_that_was_told_estale_is_remembered_for_as_long_as_it_stays_in_that_call`. By hand, the case `a_slow_walk_through_two_moved_directories_gives_estale` went from 200 failed listings of 200 to none.
A tester's run of the outside check (seed 901014) gave ESTALE after one move, a `chown` and a wait of 4 s. That is the pair of C81 in a slow walk: `a_slow_walk_through_a_move_and_a_new_owner_gives_estale` went from 179 of 200 to none.

**Cost.** Two reads of `/proc` for each ESTALE and each move, which were not measured.

**Review.** On real processes, both cases fail on the old program and pass on the new. The mend as it was at `2a08049` brought a defect. A thread that called `stat` from one buffer every 2.5 s was taken to be on its second walk in all its later calls. It got EINTR four times in four where directories with mounts inside had been replaced, and three of three directories that it then found moved got aliases. The old program, and a new process for each call, had neither. That is [C185](bug-C185-a-slow-poller-has-no-second-walk.md).

**What is left.** In a run of all the cases at `5d603c9`, on a busy machine, `a_slow_walk_through_a_move_and_a_new_owner_gives_estale` still got ESTALE for 1 of its 200 listings, where it had got 179. That was not traced. That case is unchanged, and must still pass when it is run by hand. `a_slow_walk_still_gives_estale_now_and_then` repeats it, and is expected to fail.

**A second attempt.** It showed again in 2 runs of 8 on a very busy machine, for 17 listings and for 1. Two limits ran on while the mount was stopped. After 2 s, a look at the thread's call was given up, and its second walk then forgotten. After 10 s, a search for mounts counted as having found some, which has every waiting thread try a move. Both now count only time in which the mount runs (`unless_stuck`, which has a test).
No ESTALE came in 6 runs after that, but none did in 6 of the old program beside them. Shorter turns for the mount did not bring it out either. So these causes are by reading, and the bug stays open. In three runs of its sister cases, on both programs, the mount ended: see [G2053](bug-G2053-a-paused-mount-dies-at-the-limit-on-threads.md).
At `52e42752` no ESTALE came in 32 more runs of these cases and C83's, 16 of them with the new owner, at a load of 130 to 190. So there was nothing to trace.

**Checked in the kernel's source.** `__d_unalias` uses `mutex_trylock` and `inode_trylock_shared`, and gives ESTALE if either fails.

**The proof was checked again** in [489](489-checking-the-proofs-about-names.md). The rest stays listed, with its case, and gets no further mend.
