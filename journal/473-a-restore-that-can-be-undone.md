# 473. A restore that can be undone

**The problem.** From a script, `restore` erased all later work without a word ([A2366](bug-A2366-a-restore-erases-later-work.md)). But scripts that follow the release's guide call it with no option, on a cluster that has later work, and expect the backup's tree. One is the outside check of the promises.

## Options
| | Why not, or why |
|---|---|
| Refuse without `--yes` | It breaks those scripts, and they would all just add it |
| Refuse only if something has changed since the backup | The same: something always has |
| Start the old cluster privately, and back it up first | A snapshot waits for absent clients, and needs every rank on one machine. A damaged cluster does not start |
| Put the old objects back in a new generation | A holder that finds an older ledger takes it for a backup's: it ends the sessions and drops the snapshots, with transactions still open |
| **Copy the objects as they are, and put them back in their own generation** | Chosen. To the daemons that is a stop of the whole cluster, which they already survive |

Only the last was built. The contents need no copy, since `restored` already keeps every block and pack from before a restore.

## What going back must see to
- **The contents must be whole.** The copy lies in the metadata pool, and `snapshot remove restored` deletes it first. So a copy that exists is good.
- **A copy must not be older than its file system.** A restore may be killed after copying, and the old cluster be started again. So a copy of the present generation is refused. Guards are compared before the index is written, in case a daemon ran meanwhile.
- **Seals.** The restore has sealed the backup's blocks against older generations. Its claim is marked abandoned, which lets the old one free them, as after an interrupted restore.
- **Whoever remembers the restored map** would take the old one for stale, and a monitor would put the newer one back. So versions leap ahead while epochs stay. Mounts then stop, as after any restore.
- **A folder's latest backup** was the one with the highest id, which would have stayed one from between the restore and its undoing. The first version missed that. Backups are now ordered by the map's leaps first.
- **Revocations** since the restore are carried over.

## Cost
The metadata pool needs twice the room until `restored` is removed. A pool with an unreadable object, or without that room, needs `--yes`. That breaks a script which restores onto a damaged pool, and is meant to: `repair` may lose less.
The blocks of the work between a restore and its undoing are not freed. The question on a terminal is gone.
