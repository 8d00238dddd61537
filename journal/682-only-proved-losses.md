# 682. Only proved losses

Three mistakes had each been mended several times, one call at a time.

## A failed read was "not there"
[F3152](bug-F3152-a-failed-read-counts-as-a-loss.md), after A2662, A2781 and A2782.

| Option | Why not, or why |
|---|---|
| Return `Result<Option<_>>` everywhere | It was done for a backup's files. But `.ok()` can be written on any `Result`, and the monitor's and the database's code have their own |
| **Make the failure stick** | The first read with no answer ends the command's turn. Whatever a caller makes of the error, no write follows, and no report is shown |

A disk's EIO may pass or last. It is damage where that only leads to a report or a new copy, so that a bad sector still heals by `--verify` and a backup. It stops the commands that can give files up.
Ceph's EIO was thought to be final, and is not ([E3169](bug-E3169-a-repair-gives-up-what-a-down-osd-has.md)).

## A backup went before its replacement had been read
[F3153](bug-F3153-a-sound-backup-goes-for-a-damaged-one.md), after A2786.

| Option | Why not, or why |
|---|---|
| Heed the note of damage | It knows only what a `--verify` has found |
| Read all that stays | A day's backup would read petabytes |
| **Read what stays and the old one lacks** | Damage in a shared file costs both alike. So what stays is whole if the old one was, and the time follows the changes |

## An object was judged as a whole
[F3158](bug-F3158-a-partly-damaged-object-counts-as-lost.md). The repair had its own test of a copy, and passing it the used ranges would have mended one of three ways. It now hands each flaw that its own verifier finds to the mender that a
restore uses, and what that cannot mend is the loss. That took away the repair's special treatment of incomplete backups.
