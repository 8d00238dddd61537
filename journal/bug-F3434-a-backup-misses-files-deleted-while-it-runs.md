# F3434. A backup succeeds though files were deleted from its folder while it ran

State: open

**Found by** a tester, which is a model ([608](608-a-second-attack-on-backups.md)).

**How it showed.** Only `--verify` or a full pass noticed.

**Cause,** by reading. A backup trusts what it has written, and what it listed at its start.

**A mend to try.** List the folder again before the backup counts as whole. None has been built.

**Test.** `a_backup_does_not_succeed_without_a_file_that_was_deleted_while_it_ran` is expected to fail.
