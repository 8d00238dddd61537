# C360. An opening that reads nothing moves the time of access

State: open

**How it shows.** After `rsync -aU` into a mount, the copies had the present as their time of access: that rsync sets the times, and then opens the file for `fchmod`. `tar --atime-preserve` moved the time of a file with two names. A local disk and `44879182` keep both. The time is only ever too new, so a purge takes too little.

**Found by.** A review, on real processes.

**Cause.** Reads from the kernel's pages never reach a mount, so the `open` counts as the read ([journal 192](192-times-of-access.md)).

**Why it is open.** A file with no pages could wait for its first read. But rsync's copy has just been written, and may have them. Dropping a file's pages whenever a read is due would be exact, and would empty the caches once a day. `-o noatime` avoids it.

**Test.** The case of C360, in `cases/moving_in_again.py`, is expected to fail.
