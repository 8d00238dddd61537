# C13. An `flock` is refused just after its holder's `close` has returned

State: partly mended

**How it showed.** One program took an `flock` without waiting and closed the file, on two nodes in turn. Some of its locks were refused, though nobody else used the file.

**Cause.** The kernel tells a mount of every `close`, but not whether it is the last. It tells of an opening's end afterwards, and does not wait for the answer.

**Mend.** On a mount, an `flock` that does not wait looks three more times before it is refused, with pauses of 21 ms in all. See also [C26](bug-C26-flock-outlasts-its-close.md).

**Test.** The case `closed_files_flock_is_still_held`. It is still expected to fail, since it passes only while the holder's mount is quick.

**Cost.** A refusal takes 21 ms and three trips longer.

**What is left.** The lock is still refused if the holder's mount takes longer than that. The C library and `F_OFD_SETLK` do not look again. A whole mend would have the rank ask the holder's mount
before each refusal, which has not been tried. Meanwhile, unlock before closing, or wait for the lock.
