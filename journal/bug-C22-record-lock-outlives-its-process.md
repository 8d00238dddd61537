# C22. A record lock outlives its process

State: mended

**How it showed.** One thread waited for a lock on an inherited descriptor, and another closed that. The wait ended in EBADF, and the lock stayed after the process had gone.

**Cause.** The grant came after its owner's last `close`. The kernel sees that, fails the call, and tells FUSE nothing.

**Mend.** If a lock's owner has closed any descriptor of the opening, the mount looks in `/proc` whether it was the one that the call came through. Then it gives the lock up.

**Test.** `a_lock_that_is_granted_after_its_descriptor_was_closed_is_not_kept`, and the case `record_lock_outlives_its_process`.

**Cost.** Two reads of `/proc` for each lock of such an owner. Where the mount may not see the caller, the lock still lasts until the opening's last `close`.
