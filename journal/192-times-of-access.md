# 192. Times of access

**The problem.** Sites purge scratch space by `find -atime`, and reads moved nothing ([A291](bug-A291-a-purge-deletes-files-in-use.md)). No read may wait, 12,000 readers should cost one change a day, and their caches should stay.

## Options
| | Why not, or why |
|---|---|
| An ordinary `SetAttr` | It is in its job's order, a sync waits for it, and an eviction that takes it stops the client. It moves the ctime, and read-only credentials cannot send it |
| A change of its own kind, with revokes | Each file's first reader of the day would take the whole directory's lease from every node |
| The same with no revokes | A cache lasts for as long as nothing changes. The node that purges each night would go on seeing the old time |
| **A query, and a notice to those who cache** | Chosen. The rank journals the row with no claim, and sends the time to each holder, who patches its cache |

Only the last was built. With 300 files and three mounts, reading them all made no revoke, and a bystander that had them cached saw every new time with no request of its own. It was not run with 12,000 clients.
Each of those would get one small message for each file that it has cached, once a day.

A holder with no connection cannot be told, so it alone is revoked, and nobody waits for that. After a takeover a note waits until the sessions that may cache its directory are back or have lost their caches.
A notice is not acknowledged. If a connection breaks with one on its way, that client shows the old time until the next day's.

## When a file counts as read
A mount may see only the `open`, so that counts, and so does each hour that the file stays open. The first version showed the new time from then on, and `tar --atime-preserve` and `cp -a` kept *that*:
they open, `fstat`, and only then read. Moving it at `close` instead fails the other way, since tar restores a time only if a second `fstat` shows that it has moved. So the opener's first `stat` shows the old time, and every other the new.

A note names the time that it replaces, so it cannot undo one that another node has set. It cannot go by the ctime: a reference that every job links would never count as read.

The times of a file with several names are never cached. Its reader asks after 1 s, 2 s and so on up to 512 s, in batches, and the rank decides.

Sealed files keep their times, since their pages are cached with no capability, and no purge can remove them. Read-only mounts and credentials do move times, unlike Linux's: a reference that only such nodes read is in use all the same.

## Review
For 50 s, readers on two mounts ran beside renames and links between ranks, migrations, snapshots and two killed holders. No link count or mtime was wrong, three mounts agreed on every time of access, and `check` found nothing. A snapshot kept its old time.
`cp -a`, `mv`, `bsdtar` and `tar --atime-preserve` did as on a local disk, except for tar on a file with two names. That, and `rsync -U`, open a file without reading it ([C360](bug-C360-an-opening-that-reads-nothing-moves-the-atime.md)).
The differential test's `noatime` keeps its old check as strict, and has a check of its own for reads.
