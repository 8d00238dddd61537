# C1401. Crossed record locks wait for ever on a confined mount

State: mended

**Found by.** A model that tested the release, with `user/deadlock-is-never-found-on-a-limited-mount.py`.

**How it showed.** Jobs on two confined mounts crossed their locks on a file that had been linked into their path. Neither got EDEADLK.

**Cause.** The query that carries a waiter's mark had no token, and its refusal was ignored.

**Mend.** That of [A1400](bug-A1400-a-purge-takes-what-a-limited-mount-reads.md).

**Test.** The case `a_deadlock_on_a_linked_file_is_found_between_confined_mounts`, which fails without the mend.

**Cost.** None.
