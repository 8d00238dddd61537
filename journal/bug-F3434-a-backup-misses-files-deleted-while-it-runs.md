# F3434. A backup succeeds though files were deleted from its folder while it ran

State: open

**Found by** a tester, which is a model ([608](608-a-second-attack-on-backups.md)).

**How it showed.** Only `--verify` or a full pass noticed. In the same attack, a fetch could not make paths of over about 4,000 bytes, and named each, and one false 404 from S3 was blamed on the data pool.

**Cause,** by reading. A backup trusts what it has written, and what it listed at its start. A fetch makes files by their whole paths.

**A mend to try.** List the folder again before the backup counts as whole. Fetch by `openat`. None has been built.

**Test.** None.
