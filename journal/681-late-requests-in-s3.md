# 681. Late requests in S3

**The problem.** A gateway carried out a DELETE after the same name had been copied again ([F3155](bug-F3155-a-late-deletion-in-s3-breaks-a-backup.md)). A killed backup cannot even say which of its requests are on their way.

Only the last two options were built.

| Option | Why not, or why |
|---|---|
| `If-Match` on the deletion | A file that is copied again has the same bytes, and so the same ETag. Few servers have it |
| Never use a name again | Names follow from contents, which is how a killed backup keeps its work. It would be a new format |
| Always wait before writing | Every backup would take 24 s |
| **Delete leftovers only once the new backup is whole** | It ends the common case whatever the server does. A full bucket and `--exclude` still delete names that come again |
| **Sign deletions for a short lease** | The server refuses a late one. The next backup waits only if the last has left no sign of a clean end |

The lease counts from a moment at which the lock was seen to be ours, and not from the signing. So it also stops a backup that was frozen while somebody deleted its lock, and the loser in a versioned bucket, where two can take the lock.
It goes by the date in the server's answers, since a machine's clock may be 20 minutes off and still work. That also lets a test's server hurry the wait.

Blocks, packs and tables are still signed for an hour. One that lands late has the same bytes, and on a slow link behind a proxy that buffers, it could take longer than a lease.

**What it cannot stop** is a gateway that freezes after it has checked the signature, and only where a name comes again. No request of S3 fences that.

**A full bucket** has no room for the lock ([F3162](bug-F3162-a-full-bucket-cannot-be-freed.md)). A spare object would not do if the quota has been lowered. So such a backup deletes under leases that count from seeing no lock and no new index.

`cases/backups/every_request.py` takes a backup through each of about 85 requests in three ways. Its server is a mock that enforces the expiry. Ceph's gateway has run the ordinary path, and the full bucket, but no expired deletion.
