# 281. Removing what a scan has found

## The problem
`find -mtime +30 -delete` through a mount removed 330 to 780 files a second. A scan is far quicker, but is minutes or hours old when its last file's turn comes. The goal was 20,000 files a second at each rank,
no more than twice the p99 for other jobs, and no file lost that has been touched since the scan or is open.

## Who decides
| Option | Why not, or why |
|---|---|
| `Unlink` with the inode and version that it expects | It exists, but sees no read, no `chmod`, no open, and no `mv /scratch/results /keep` |
| The rank applies the tests again | A file that has been moved to safety is still old. And a comparison with the scan's time would rest on wall clocks |
| A new conditional change from the client | It would go to the directory's rank, and only the file's rank can know of an open |
| **A background task at the file's rank** | Chosen. A proposal has digests of the file's rows and of its directory's path. The task reads both under the usual locks, in a transaction if the directory is elsewhere |

An open seldom reaches a rank, so the task uses the census that guards the purge of unlinked files. Four things had to be added for files that still have names:
- A lease on a whole directory covers them too. The rank gives none meanwhile, and a client drops its own when it answers.
- A mount does not ask its kernel, which keeps every file that it has looked up.
- The ranks that a file has been on ask their clients first, since those may have no session with its present one.
- A read reaches the rank up to a second late, and a second read within a day never does. So a client holds a file until its note is answered, and remembers when it closed its last 16,384 files at least.

A silent client is waited for, and never evicted for this. A batch lives only in memory, and the command sends it again to a successor. A name that is gone by then is reported as removed.

## What the simulator found
`sim/tests/sim/expiry.rs` opens, reads, links and changes files, and renames their directories, while batches run through migrations and takeovers. Its judge catches four planted breaches. 4,000 seeds pass. No seed lost a file. Two gave wrong reports:
- A name was removed, the holder died, the file migrated, and the second sending called it spared. The task now follows the file before it judges.
- The same with a new link in place of the migration. That cannot be told from a rename without storing each batch's progress. It is reported as moved, and the guide says so.

## Keeping out of the jobs' way
A step removes 16 names, and the rank paces the steps. At first it made up for 4 ms of delay in one burst, every step hurried an append, and four seconds later the ordinary purge freed the files as fast as it could, 128 in a task.
The holder then used 1.1 to 1.3 cores, a third of that for appends. Now there is one step in a turn, its record may linger, and beside an expiry the purge goes 16 at a time, over 60% of the time in which its round built up.
These changes were measured only together, by `scripts/bench-usage purge`, on 8 cores of a machine with a load of over 140:

| | The bystander's requests a second | Files removed a second | Its p99 of reads, calm | During the removal |
|---|---|---|---|---|
| At first | 4,000 | 18,400 | 11 ms | 3,490 ms |
| Now, two runs | 4,000 | 23,500 and 22,700 | 6.4 and 6.7 ms | 573 and 1,073 ms |
| Now | 2,000 | 25,100 | 3.5 ms | 13.9 ms |

**So the goal of twice the p99 is missed.** The bystander is an open loop of eight clients, and at 4,000 its figure is that of a backlog. On that machine a flooded rank did only 25,000 requests a second, so the removal alone took much of it.
An idle machine was not tried. Next to try: count a directory's entries once for each step, and let the rank slow the steps while requests wait.

## Review
Files that another mount had read, mapped, run, copied, spliced or reached by a link were kept, as on a local disk. So were those that it opened, linked, renamed or appended to during a run, at either rank.
With three holders killed during each run, on both stores, the printed list was exact, 40 open files stayed, and a snapshot kept all. On the local store a quota's count came right once the files were purged.
**An open FIFO and a listening socket were removed** ([A570](bug-A570-an-open-fifo-is-expired.md)). SIGINT and SIGTERM leave a complete list, but SIGHUP acts like `kill -9`.
The simulator's one exception, for a file that gains a name just after a takeover, is narrow, and the guide has it.
