# A folder keeps several backups

**Problem.** [F267](bug-F267-the-next-backup-spoils-a-copy.md): a backup removed the snapshot of the one before, on which every copy of the folder depended.

Only the last option of each list was built.

## Where the older ones are
1. *One index that lists them all.* One damaged file would cost them all.
2. *The latest under the old name, and the one before renamed.* That is two renames, with no latest between them.
3. **An index for each, named after its snapshot.** A commit is still one rename. An index of version 3 is just one more, and stays as it is, so the old build can still restore it.

An unreadable index stops a backup, and a restore that names none. It could be the latest, and passing over it would silently restore an older tree.

## How many
1. *The last seven.* With hourly backups, yesterday's copy would be spoiled as before.
2. *Thinning: one for each hour, day and week.* The copy may have been made after any of them.
3. **Seven, and all that were the latest in the last two days, up to 50.** `--keep` sets an exact number. The folder remembers it, or one run by hand would cut thirty down to seven.

The old guide advised a folder for each day. Ten of those would now reach the limit of 64 snapshots, so at that limit a folder gives up its oldest and goes on.

**Cost.** Deleted contents stay in the data pool for a week of daily backups, where they stayed for a day, and so do old tables in the metadata pool. That was not measured. A drain needs more snapshots removed.

## Review
A non-author filled all 63 places from four folders, killed 25 backups at random moments, backed up into a copied and a renamed folder, and restored the oldest and a later backup in turn. Each gave the right file.
The kills left five snapshots that no folder lists, and a renamed folder leaves its old ones. Both must be removed by hand, as before. The four tests that now pass `--keep 1` are as strict as they were.
