# C1007. A program of 32 bits gets a false EDEADLK from `F_OFD_SETLKW`

State: mended

**How it showed.** Two of its threads waited crosswise, and a third was about to unlock.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`. Its script is `nodes/false-deadlock-for-32-bits.py`.

**Cause.** The command was read only from a call with the number that `fcntl` has in 64 bits.

**Mend.** Only `fcntl` asks for such a lock, so the number is not looked at. If the mount cannot trace the caller at all, a circle that lasts half a second still gives EDEADLK: the request is the same for both kinds of lock, and a process's wait would otherwise never end.

**Test.** `descriptions_locks_of_32_bits_give_no_deadlock`, which fails on `938540b6`.

**Cost.** None.

**What is left.** `descriptions_locks_of_an_unseen_job_give_no_deadlock` shows the untraced rest, and is expected to fail.

**The rest has ended.** It needed a mount that could not see or trace its caller. Such a mount no longer starts, or refuses that caller ([488](488-a-mount-sees-its-callers-or-does-not-start.md)). The cases of that are in `cases/mounts/admission.py`.
