# A16. With `-o sync`, changes of names can still be undone

State: mended

**How it showed.** On a mount with `-o sync`, `rename`, `mkdir`, `unlink` and `truncate` returned while the journal stalled, and a crash undid them. `fallocate` under `O_SYNC` did not wait either.

**Cause.** The option was only passed to the kernel, which syncs a FUSE mount's writes and nothing else.

**Mend.** Such a mount's client waits until each change is safe. `fallocate` syncs on such a mount, and through a descriptor that was opened with `O_SYNC` or `O_DSYNC`.

**Test.** The cases `sync_mount_changes_names_early`, `sync_mount_answers_while_the_journal_stalls` and `fallocate_under_o_sync_waits`.

**Cost.** A write to the journal for each change on such a mount; not measured.

**Review.** The original case passes, and reading found nothing.
