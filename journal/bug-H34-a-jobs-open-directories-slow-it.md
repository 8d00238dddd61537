# H34. A job's own open directories slow each of its calls

State: open

**How it showed.** A process opened 200 directories with `O_RDONLY | O_DIRECTORY`, and listed none. A `stat` then took 23 ms, where it had taken 0.12 ms. The program from before the mend of [C14](bug-C14-directory-flock-is-local.md) took no longer.

**Cause.** That mend reads `/proc` for each such descriptor before each request, to see whether it has been locked.

**Mend.** None. It gives no wrong answer. Directories that `opendir` has opened, or that have been listed, cost nothing.

**Tried and failed.** On paper only. One read of `/proc/locks` would cover them all, but it holds up every lock on the machine, can skip lines while locks come and go, and in a PID namespace hides a lock whose taker has exited.
Looking at only a few of the descriptors would let two nodes have one directory's lock.
A second attempt measured two shortcuts, on a busy machine. A read of `/proc/locks` took 23 to 36 ms, which is no better. Keeping each `fdinfo` open cuts a look from 10.8 to 1.5 µs, but still grows with their number, and would take a descriptor of the mount's for each. Neither was built.
The mount could also hold the rank's lock on every such directory, and look only when another node wants it. Then a dead node would keep locks that no job had asked for.

**Who meets it.** Not `find` or Python's `os.fwalk`: 200 levels down in either, a `stat` took 0.06 ms, as with nothing open. With 1, 5 and 20 unlisted directories it took 0.5, 0.8 and 1.5 ms.
Each name in a path pays, so opening 200 nested directories by their full paths did not end within a minute and a half. That was a lightly optimised build on an overloaded machine.

**Test.** The case `a_jobs_open_directories_slow_its_calls`, which is expected to fail.
