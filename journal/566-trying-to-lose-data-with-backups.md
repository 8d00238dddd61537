# 566. Trying to lose data with backups

A model that wrote none of it used the folder kind at `d9d38b2f`, by its guide and after reading its code, on the local store.

## Random histories
A seeded script made files of all sizes, overwrites, holes, links, nameless files that get a name later, seals, moves between ranks, drains and takeovers. After each round it took a backup with random `--exclude` and `--keep`, and killed three in ten.
It then verified the folder, and compared two of its backups, fetched whole, with what the mount had shown. After one round in four it restored: into the same cluster, with `--yes`, with an undoing, onto wiped pools or into a new cluster. Half of those it killed first.

**In 216 rounds no name, attribute or byte differed.**

## By hand
A flipped byte in a block, a pack, a table and a ledger; a block that the pool had lost, and a repair; a full disk; a folder in the file system itself; a cluster started on empty pools; and a second cluster beside the first.

| Find | |
|---|---|
| A relative `--exclude` was taken from the root, so it could leave out the wrong tree | A loss |
| One damaged table that only an older backup needed failed every later backup, until somebody verified | |
| For a lost block that a backup still had, the advice was a repair, which made it zeros | |
| `contents` could be a symbolic link into the file system itself | |
| A fetch into the backup's folder stopped later backups | |
| After an undoing, a loss of both pools and a restore of an older backup, the folder refused every backup | Found by the script |

Its author mended all six, and 70 more rounds then passed.

## S3 and `snapshot diff`
The same histories ran for 21 rounds against SeaweedFS, with no find. In 57 others a copy was kept up by the guide's `rsync` line.
Its bytes and attributes always agreed, but for directories' times within one second, which `rsync` does not tell apart. Its hard links were split when one name of a file was renamed, since the diff lacked the other names. That is mended.

The whole attack took about 20 minutes of a model's attention, and none of it was on RADOS or under load.
