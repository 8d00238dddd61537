# A handle that cannot expire

A handle is an inode number and a rank. A file that changes rank leaves a stub, and that was purged 4 to 8 s later unless a census found the file open.
The guess behind it was that nobody keeps a handle for long without opening it. But a call that waits for a takeover does, and so does the kernel, for an `O_PATH`
descriptor or a call that is queued on a directory's lock. Chaos met both ([68](68-the-check-of-the-final-code.md), seeds 2201 and 2316): a file that had a name was said to be gone.

| Option | |
|---|---|
| The census also lists the files of waiting links, and `link` walks its path again | Built, as `18e9206`. It mended the case that had been seen, and the next check found another. Removed |
| The census lists every inode that a client or its kernel knows | Not built. That is millions for one mount, every few seconds, and the library's callers keep handles where we cannot see them |
| On ESTALE, ask every rank | Not built. A file in transit can be missed by all, and "it is gone" would wait for any rank that is down |
| **A stub lasts as long as its file has a name** | Directories and much-linked files already had this rule. It has no clock in it, and takes code away |

Now only an orphan's purge makes stubs expire. They still go first, each after a census at its own rank, since whoever has the file open may have a session only there.

## The stubs of an orphan must not depend on each other
They used to expire one at a time, oldest first, and each checked that no expiring stub led to it. Reading that again showed a hole. A drain can turn a trail round, so that a newer
stub leads through an older one, which then goes first. So the orphan's rank now points all of them straight at itself, in the step that makes them expire. The check is
gone, and a long trail takes one round. `sim/handles.rs` stages that drain.

## What it costs
A file keeps a row of about 13 bytes, before compression, on each rank that it has left. Moving is a little cheaper, with no purge to queue. Deleting a file that has moved takes a transaction
more, shared among 128 files, and its purge is tried in more rounds.

510,496 imported inodes were moved to another rank and then removed with `rankfs fs rm -r`, on RADOS with three copies. Three runs each, in turn, on an idle machine of 32 cores:

| | Stubs expire, `42b294f` | Stubs last, `3d3dc77` |
|---|---|---|
| The move, s | 10.7, 9.8, 9.4 | 9.9, 8.2, 10.4 |
| The servers' processor time for it and the next 40 s | 21, 24, 18 | 18, 15, 19 |
| The removal, s | 46, 44, 55 | 51, 43, 50 |
| From its end until the last inode was purged, s | 21, 22, 20 | 26, 21, 29 |
| The servers' processor time for both | 31, 28, 34 | **52, 48, 57** |

So deleting a file that has moved costs about 40 µs more, in the background. One that never moved costs what it did. The stub's row changed, so the store's format is now version 4.

## The simulator had known all along
Its judge excused a stale handle 3.8 s after a move, because that was what the code did. With the excuse taken out, the old code failed **20 of 986 seeds**, and the new code none of 2,000.
An excuse should quote a promise, and never the code. [70](70-long-outages.md) goes through the others.
