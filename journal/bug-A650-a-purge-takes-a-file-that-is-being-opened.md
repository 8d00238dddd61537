# A650. `find --delete` removes a file that a job opens just then

State: mended

**How it showed.** With no fault, `open`, `write`, `fsync` and `close` of an old file all succeeded, and the file was gone. Four threads that raced with a purge lost 23 of 880 writes.

**Cause.** An open is a look-up and then a reading of the core, and only the second spares a file. If the removal came between them, the job opened the orphan. That is right after an `unlink`, which may as well have come later. It is wrong after a removal whose condition was that nobody had the file open.

**Mend.** The record that takes a file's last name marks it as expired, and every request for such a file gets ESTALE, as if it had been freed. The kernel and the libraries then walk again, and find nothing or make a new file. That covers `truncate`, `chmod` and `utimens` too.

**Test.** The cases of A650 in `cases/tools/purges_and_limits.py`. Both failed before: the racing one lost 14 of 362 writes.

**Cost.** One more row in the journal for each file. The mark is a value of `rdev`, so no format changes.
