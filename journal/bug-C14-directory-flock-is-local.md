# C14. An `flock` on a directory does not exclude other mounts

State: a limit of FUSE

**How it showed.** Two mounts both held an exclusive `flock` on one directory, and jobs that counted under it lost updates. One mount granted two, after another node had moved a directory above it.

**Cause.** Linux's `flock` calls the file's `f_op->flock` if there is one, and otherwise `locks_lock_file_wait`, which keeps the lock on the kernel's own inode (`fs/locks.c`). `fuse_dir_operations`, in `fs/fuse/dir.c`, has neither `flock` nor `lock`.
So no request is sent, and a mount can neither delay the call nor refuse it.

**Mend.** The call cannot be held up, but all that its job does next can. Before each request of a job that has a directory open, the mount looks in `/proc/PID/fdinfo` whether that is locked. If so, the request waits until the mount has the same lock from the rank.
That is then like any other: it passes on its job's writes, renews its files, and refuses its changes if it is lost. The mount looks every 20 ms whether the kernel's lock has ended (`mount/src/ops/directory_locks.rs`).
Within one mount, an open directory that is found under a new parent keeps its kernel inode if `/proc/locks` shows an `flock` on it.

**Test.** `a_counter_under_a_lock_on_its_directory_loses_no_increment`, `shared_locks_on_a_directory_do_not_wait_for_each_other`, `a_call_that_waits_for_a_directorys_lock_does_not_wait_for_itself`, and the case `directory_lock_fails_on_its_own_mount`. `directory_flock_is_local` is expected to fail.

**Cost.** While a job has a directory open that it has not listed, each of its requests reads `/proc` on another thread, and the first reads all its descriptors. Not measured. It needs Linux 5.14. If the first call is a write, others wait for its file meanwhile, and it can take a second longer.
The kernel must move its entry for a locked directory. So the first path through its new place can fail with ESTALE, if a rename between directories is under way on that mount.

**What is left.** The call itself succeeds, for the reason above. So with `LOCK_NB` a job is not refused: it waits at its next call on the mount, as do its other threads, and only a fatal signal ends that.
What it does elsewhere or through a mapping before then is not guarded. Nor is a lock noticed on a descriptor that was listed before it was first locked, on a sealed directory, or by a process that the mount cannot see or that has left its opener's job.
`a_lock_on_a_directory_that_was_listed_first_excludes_other_nodes` shows the first, and is expected to fail. Watching every listing would cost each `stat` of a `find` a read of `/proc` for each level.
With five watched directories open, 4,000 calls of `stat` took 3.8 s of the mount's processor time, against 0.4 to 0.6 s with five that are not watched. That was a lightly optimised build on an overloaded machine.

**Tried and failed.** On paper only: the mount's helper could hold the kernel's lock on every open directory, and let go once it has the rank's. But a refused `LOCK_NB` leaves no trace, so it would always be refused, even on one node.
It could hold that lock only while another node has the rank's. That would refuse `flock -n` in the usual case, but not in a race, and cost a trip to the rank for each such opening. It was not built.

**Review.** These held: nested and shared locks, `find`, a child with another user's rights, a locked directory that was removed, moved, sealed or pinned, a `stat` of a name that had been looked up before, and a stranger in the directory while a job waited.
Two hangs with no fault were found and mended: [C53](bug-C53-directories-locked-in-one-order-deadlock.md) and [C54](bug-C54-stranger-waits-for-a-directorys-lock.md). One is left: jobs that each have a directory and try for the other's with `LOCK_NB` wait for ever, since neither is refused.
`job_that_would_back_off_waits_for_ever` shows that, and is expected to fail. The mount also misses an unlock if the same descriptor is locked again within 20 ms, and keeps the rank's lock through it.
A later review staged that: a job that lets go of one directory to take two in the agreed order waits for ever. `/proc` shows it just as it shows a job that kept the first, which must not lose it. `job_that_lets_go_to_keep_the_order_waits_for_ever` is expected to fail.

**Checked in the kernel's source.** `fuse_dir_operations` still has neither operation.

**Mend of the waits with no end.** A job that waits for one directory while it keeps another sends [marks](98-file-locks.md), as waiters for record locks do. In a circle, the call that began last fails with EDEADLK, after 2 to 3 s (`mount/src/ops/directory_locks/circles.rs`).
`jobs_that_wait_for_each_others_directories_hear_of_it` fails without that. The two older cases still fail, since they want no error at all, and `/proc` shows their jobs just as it shows a true deadlock. A circle is not found if it runs through a file's lock, or through a wait in one kernel.

**A mend for `opendir` was built, and undone** ([the patch](bug-C14-watch-listings.patch)). Every opening of a directory was watched, listed or not, and its case passed. So a job that walked a tree paid for [H34](bug-H34-a-jobs-open-directories-slow-it.md) at each level. `ls -lR` of 300 files took 1.72, 1.21 and 1.51 s, from 0.72, 0.39 and 0.30. On a mount that cannot trace it, that was 3.65, 3.40 and 4.42 s, from 0.65, 0.48 and 0.39. Those are lightly optimised builds, which differ in other mends too, on a busy machine.
That price could have been borne. But `open_directories_keep_to_their_share_of_memory_and_still_list_every_name`, whose job keeps 800 listings open, had not ended after five minutes of the mount's processor time, where it took under one.

**A mend for `opendir` that stays.** Such an opening is now watched until its first listing, as any other is ([435](435-watching-listings.md)). `a_lock_through_opendir_excludes_other_nodes` fails without that. It is not watched on a mount that may not trace, or if its process has 16 others that it has yet to list. One read of `/proc/locks` would be no cheaper, and not safe: that entry has the figures.
`fcntl` needs no mend: a directory cannot be opened for writing, so it can have only read locks, which exclude nothing. Sealed directories and unseen callers are still not watched.

**The proof was checked again** in [489](489-checking-the-proofs-about-names.md). The rest stays listed, with its case, and gets no further mend.
