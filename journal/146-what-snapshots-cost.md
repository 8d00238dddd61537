# What snapshots and backups cost

The designs are in [145](145-snapshots.md) and [147](147-backup-and-restore.md). Every time is from one virtual machine of 8 cores, which ran all the daemons, the load and, where it says so, Ceph with three OSDs on its one disk.

## The delay under `kestrel`
**The goal is 250 ms at most. The pause meets it. The longest call often did not, and the full load was not run:** that needs 79 machines.

16 ranks and 16 standbys on RADOS, with 1,000 clients and 4,000 requests a second for 20 s. A schedule took a snapshot every 2 s and kept three. The runs alternated, and no answer was wrong.

| | Read p99, ms | Safe p99, ms | Longest call, ms |
|---|---|---|---|
| No snapshots | 29, 26, 35 | 42, 41, 58 | 65, 75, 120 |
| Snapshots | 134, 98, 131 | 174, 139, 161 | 284, 258, 252 |

In those 76 snapshots a rank paused for 33 ms at the median, and 118 ms at most. No attempt failed. Four more runs, each on a new cluster and with no run to compare, had longest calls of 369, 251, 166 and **472** ms, though no pause was over 104 ms.

So most of the delay is not the pause. I guessed that it came from 16 checkpoints reaching one small Ceph together, and had each rank wait 100 ms and a turn of 25 ms before writing (`04e08b0`).
Alternating with those four runs, its longest calls were 450, 286, 259 and 275 ms, so it was removed. **The cause is not found.** Each snapshot also sets off manifests, compactions and deletions on every rank, and those were not spread out. A profile is the next step.

With 3,000 clients and 20,000 requests a second the machine was overloaded, and calls took seconds with or without snapshots. 88 snapshots were still taken. 16 attempts failed and were repeated, and the longest pause that ended in a cut was 205 ms, on a timer of 200.

## Size
With 114 million inodes in one of two idle ranks, `rankfs snapshot create` took 0.05 to 0.12 s in all, and on RADOS the ranks paused for 0.2 to 1.3 ms.

| 112 million imported files, and some thousands with contents: 5.1 GiB. Once each | A folder as the store | RADOS |
|---|---|---|
| Backup | 49 s | 97 s |
| The next backup, with almost nothing changed | | 95 s |
| Restore, after the metadata pool was destroyed | 2.6 s, with the backup in the page cache | **not timed:** the machine's disk filled up |
| Until the cluster served | 0.2 s | |
| `rankfs check` afterwards | 680 s, and no problem | |

The files with contents had been deleted after the backup, and came back the same. On RADOS, only a restore of 1,031 inodes was run to its end. It passed too.

A backup's time goes into verifying the tables, with one thread for each rank, so an incremental one saves writes and no time. Verifying each table by itself, and only the new ones, would mend that.

## Faults
- `rankfs-sim run 3000 --jobs snapshots` passes at `75e7b17`, with 12,098 takeovers and 3,549 attempts given up. An earlier run failed 4 of those seeds on stale reads of the present. They passed once `480297a` had mended the cache of whole directories.
- Through a mount, eight threads renamed files between four ranks, and one wrote results on one rank and then markers on another, while holders were killed 32 times. Each of 337 snapshots had every renamed file once, every marker that was
  made before it, and each marker's whole result.
- Two runs of chaos, of 60 s each, had a snapshot scheduled every second: 122 were taken among 84 faults, and every promise was kept. They had no drains and no faults of the store, and read no snapshot.
