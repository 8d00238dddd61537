# 510. An attack on the lease on logs

A tester (a model) who wrote none of it attacked [the lease on a job's log](516-a-jobs-own-log.md) from its documents, on real processes with two mounts, two ranks and the local store.
That took about 7 minutes of the clock, in two sittings, and not the 30 that were planned. The second also tried the locks that are taken ahead, and reading ahead of a stream.

The main tool made the same random calls on a log and on a file in tmpfs, and compared every result: appends through up to several descriptors on both nodes, `RWF_APPEND`, placed writes, truncations, `fallocate`, mappings, and renames and links across ranks by either node.

## Found
| Find | How | State |
|---|---|---|
| **A line was overwritten with no fault.** Another node had opened the log for writing before its second append, so there was no mark to recall. It then sought the end and wrote there, over buffered lines | 3 of 594 random files, and then a script of four calls. The build before the lease kept all | Mended as A2563. The script and 740 further files then passed |
| Times that another node had set were undone when earlier lines were committed | A script | Mended as C2564. The tester did not try it again |

## What held
| Trial | Size |
|---|---|
| Random calls on one node; on two; on two, with takeovers | 604, 595 and 1,291 files |
| Lines are seen after a copy's `close`, a rename, `syncfs` or another node's opening. A snapshot, a seal, a removal, and running a program that was written by appends | Once each |
| Appending to 30 leased logs of a paused node | One wait of 1.2 s in all, and no line lost |
| One writer through three takeovers and two moves, and then a rival | 12,000 and 300 lines, each once and in order |
| Three owners that stride through byte locks, against tmpfs | 42,782 calls |
| A stream that another node overwrites just ahead of its reader | 14,784 MiB, none stale |

If another node truncates a log while its live writer's node is paused, the buffered lines land after the new contents. That is as documented, since a live job's lines all land.

Not tried: a full store, quotas, io_uring, and the C library as the second writer.
