# B23. A mount that cannot see its callers refuses their truncations

State: mended

**How it showed.** It came with the mend of [B1](bug-B1-a-failed-write-truncates.md). On a mount with its own PID namespace, one process truncated a file while another set
its mode. Of 300 calls of `ftruncate`, 244 failed with EINVAL.

**Cause.** All such callers have one number, so another's change used up the look that marks a truncation as a caller's.

**Mend.** The kernel only ever cuts a file to its own size, so an unseen caller's truncation to any other needs no look. One to the size that the file has succeeds and
changes nothing (`mount/src/kernel/truncations.rs`).

**What is left.** An unseen caller is still refused if it loses its look in that way and asks for the kernel's size just when that is out of date. It can try again.

**Test.** The case of B23.

**Cost.** None.

**Review.** Someone who did not write it found that an unseen caller's look can also be left over, and then lets the kernel's own truncation through: [B33](bug-B33-an-old-look-lets-a-write-truncate.md).

**Its rest** is [C1034](bug-C1034-an-untraced-truncation-gives-einval.md), and gives EINTR now.

**The rest has ended.** It needed a mount that could not see or trace its caller. Such a mount no longer starts, or refuses that caller ([488](488-a-mount-sees-its-callers-or-does-not-start.md)). The cases of that are in `cases/mounts/admission.py`.
