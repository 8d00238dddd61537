# C13. An `flock` is refused just after its holder's `close` has returned

State: mended

**How it showed.** One program took an `flock` without waiting and closed the file, on two nodes in turn. Some of its locks were refused, though nobody else used the file.

**Cause.** The kernel tells a mount of every `close`, but not whether it is the last. It tells of an opening's end afterwards, and does not wait for the answer.

**Mend.** Before a rank refuses a lock, it asks the client whose lock is in the way (`LockWanted`, `rank/src/lock_holders.rs`). If a descriptor of that opening has been closed, the mount looks in `/proc` whether its job still has the file.
If not, it waits for the opening's end and for the unlock, and only then answers. A mount does the same by itself for its own processes. That serves `flock`, `F_OFD_SETLK` and the C library's requests alike. See also [C26](bug-C26-flock-outlasts-its-close.md).

A request that must not wait cannot wait for a node that may be dead. So a holder that has not answered or unlocked within 3 s counts as still having its lock. `F_GETLK` does not ask.

**Test.** `a_lock_is_not_refused_after_its_holders_last_close`, and the cases `closed_files_flock_is_still_held` and `flock_is_refused_while_its_closers_mount_is_slow`. The first of those shows the defect only while the holder's mount is slow, so the second makes it slow.

**Cost.** Two new messages. A refusal takes a trip to the holder longer. It takes 3 s if that has just fallen silent, and up to 1 s once after each `close` if the mount cannot find who has the descriptor. Not measured.

**Tried and failed.** A request first looked again three times, for 21 ms in all. That only made the refusals rarer.

**Review.** Closes and refusals on two mounts waited for each other: [C55](bug-C55-closes-and-refusals-wait-for-each-other.md). By reading, a holder that is paused or hostile delays each refusal by 3 s at most, and only for a file that it has locked.
