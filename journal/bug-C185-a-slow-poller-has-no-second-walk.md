# C185. A thread that polls slowly is taken to be on its second walk

State: mended

**How it showed.** One thread called `stat` from one buffer every 2.5 s. After one ESTALE within the kernel, its next four calls gave EINTR, each of a name that a directory with a mount inside had left. Moved directories that it found first got aliases.

**Found by.** A tester who attacked the mend of [C160](bug-C160-a-slow-walk-through-two-moves-gives-estale.md), which brought it.

**Cause.** The mount looked at such a thread only when it made a request. The calls of a loop look alike, so it seemed to be in the same one for 256 sleeps.

**Mend.** From a second after the ESTALE, the mount looks about four times a second, and forgets the thread once it is anywhere else, or has had 0.2 s of a processor (`mount/src/kernel/stale.rs`). That also replaces the sweep of threads that have ended.
The time between its requests would not do, since a second walk may wait that long for a lock in the kernel.
Calls that look alike and come within a second of the ESTALE still count as one, as they did before C160.

**Test.** `a_thread_that_has_left_its_call_is_forgotten_before_it_can_make_the_same_one_again`. By hand, since it needs a look within 1.5 s, the case `a_slow_poller_is_refused_its_later_calls` fails without the mend.

**Cost.** Three reads of `/proc` for each look. Not measured.

**Review.** On real processes, the case fails before the mend and passes with it. About 43,000 walks by three processes, beside another node's moves of their directories, gave only success or ENOENT.
