# H34. A job's own open directories slow each of its calls

State: open

**How it showed.** A process opened 200 directories with `O_RDONLY | O_DIRECTORY`, and listed none. A `stat` then took 23 ms, where it had taken 0.12 ms. The program from before the mend of [C14](bug-C14-directory-flock-is-local.md) took no longer.

**Cause.** That mend reads `/proc` for each such descriptor before each request, to see whether it has been locked.

**Mend.** None. It gives no wrong answer. Directories that `opendir` has opened, or that have been listed, cost nothing.

**Tried and failed.** On paper only. One read of `/proc/locks` would cover them all, but it holds up every lock on the machine, can skip lines while locks come and go, and in a PID namespace hides a lock whose taker has exited.
Looking at only a few of the descriptors would let two nodes have one directory's lock.

**Test.** The case `a_jobs_open_directories_slow_its_calls`, which is expected to fail.
