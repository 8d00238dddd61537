# H34. A job's own open directories slow each of its calls

State: partly mended

**How it showed.** A process opened 200 directories with `O_RDONLY | O_DIRECTORY`, and listed none. A `stat` then took 23 ms, where it had taken 0.12 ms. The program from before the mend of [C14](bug-C14-directory-flock-is-local.md) took no longer.

**Cause.** That mend reads `/proc` for each such descriptor before each request, to see whether it has been locked.

**Mend.** The mount keeps up to 256 of those files of `/proc` open, and reads them again in place (`mount/src/process/family.rs`). In the case a `stat` then took 2.3 ms, where the same build without it took 7.6, and both took 0.3 with nothing open. That is one run of each.
A loop like that of [F6](bug-F6-compaction-beside-a-snapshot.md) went from 59 to 80 rounds a second.

Such a directory also turned the fast path off for every other job on the mount. It now does so only for its own job ([456](456-stored-answers-and-receipts.md)), which `another_jobs_open_directory_costs_no_look` shows.

**Cost.** Up to 256 of the mount's descriptors.

**What is left.** The cost still grows with the directories, and beyond 256 on a mount it is as before. The kernel tells of such a lock in no other way, so each must be read. It gives no wrong answer. Directories that `opendir` has opened, or that have been listed, cost nothing.

**Tried and failed.** These were not built. One read of `/proc/locks` would cover them all, but it holds up every lock on the machine, can skip lines while locks come and go, and in a PID namespace hides a lock whose taker has exited.
A read of it was measured at 23 to 36 ms on a busy machine, which is no better.
Looking at only a few of the descriptors would let two nodes have one directory's lock.
The mount could also hold the rank's lock on every such directory, and look only when another node wants it. Then a dead node would keep locks that no job had asked for.

**Who meets it.** These figures are from before the mend. Not `find` or Python's `os.fwalk`: 200 levels down in either, a `stat` took 0.06 ms, as with nothing open. With 1, 5 and 20 unlisted directories it took 0.5, 0.8 and 1.5 ms.
Each name in a path pays, so opening 200 nested directories by their full paths did not end within a minute and a half. That was a lightly optimised build on an overloaded machine.

**Test.** The case `a_jobs_open_directories_slow_its_calls`, which is still expected to fail. `a_descriptor_that_is_read_again_shows_its_present_lock_and_file`, among the mount's tests, shows that a kept file hides nothing.

**Review.** Four processes on two mounts counted under the `flock` of a directory, reusing its descriptor. No count was lost, with 300 more directories open, or with a mount limited to 1,024 descriptors. Reuse of a process id was only read. The case still fails as expected: 0.10 ms, and then 1.79.
