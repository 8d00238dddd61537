# 475. What a purge and a backup spare

**The problem.** Several rules on which data depend were a second option, or a sentence of the help.

## What has just arrived
`--unused-for` now implies `--unchanged-for` ([A2362](bug-A2362-a-purge-takes-what-has-just-arrived.md)). That covers `mv` from a disk, `cp -a` and `tar`. It does not cover `mv /project/run /scratch`, which changes only the directory.

| For a moved directory | Why not, or why |
|---|---|
| Spare all below a directory with a new ctime | A user's own top directory always has one, so nothing would ever go |
| Only if its ctime is later than its mtime | The first file that a job makes there hides the move |
| A hidden attribute | Every moved directory would have attributes, which costs its clients requests |
| **The time of the move, in the device number that a directory does not use** | Chosen. The rename writes that row anyway, and no stored type changes |

A scan with that test reads the directories' inodes once more. Moves by earlier releases left no time.
`--older-than` stays what `find -mtime` is. Scripts use it on what they have just imported, and its help now says what it goes by.

## Forms that could be misread
`6m` is refused as a purge's age, and kept for a schedule, where minutes are usual and a mistake removes no file. `50TB` is refused: `du` reads it as 9% less than this did.

## Backups
The three mends are refusals ([A2363](bug-A2363-removing-a-snapshot-spoils-a-backup.md), [A2364](bug-A2364-a-backup-goes-into-its-own-file-system.md), [A2365](bug-A2365-a-backup-keeps-a-closed-directory-open.md)). After `snapshot remove --yes`, `backup --list` still shows that backup: it reads only the folder, and the backup restores until one of its files changes.

## No time of birth
An inode stores none, and a new field would cost every row about ten bytes. `statx` already says that there is none, and the guide now does too.
