# 275. Quotas

**The problem.** Nothing kept one project or user from filling the store, and `df` in a project showed all of it. Lustre, GPFS, CephFS and JuiceFS all have quotas.
Usage has to stay exact through takeovers, migrations, hard links and renames across ranks, and a create has to stay an early reply from one rank.
Only the chosen design was built. The others were weighed on paper, so they have reasons and no figures.

## How an inode knows its trees
| Option | For | Against |
|---|---|---|
| Recursive sums in each directory, as in CephFS | A directory can move between trees | Every change dirties all its ancestors, across ranks, so the sums are lazy and hard to verify. Sums by user need a table in each directory. Every store pays |
| Climbing to the root at each change | Nothing is stored | A file's parent is only a hint, and may be deleted or on a rank that is down. A client could not tell which quota binds a write |
| One project id, as on XFS, with the nesting in a catalog | The smallest rows | A quota above an old one changes what an id means, at a different moment on each rank |
| **A list of ids in the core** | A rank's usage is a function of its own rows. The client has the core at every write already | The first quota rewrites the tree. A directory's rename across a border is EXDEV |

The list is a new last variant of the core's tail, so an inode in no tree keeps its bytes, and a store needs no conversion.

## Where it is counted
Hooks in make, write, setattr, rename, purge, migration and import would each have to be right, in a replay and in a participant too.
Instead the three places that commit a plan's rows call one function, which compares each inode's old and new row and adds the difference to the same record.
`O_TMPFILE` and whiteouts were written at the same time, with no thought of quotas, and were counted with no change to that function.

The sums are in the ledger and not in rows. A row would be one more write in each record, and could be cold when a create needs it.

`check` cannot compare sums with rows that it reads page by page from a busy cluster. So each rank does it: it adds up its rows in key order, and also applies to that sum every change behind its cursor.

## Counting a tree that is in use
A walk by the command would die with it, and cross the network for each file. So it is a background task with a row for each directory, like a migration.
The rule is local: a directory's children have its trees, or it has such a row. Three things did not follow from that.
- **A rename of a directory** from a part that is counted to one that is not looks like a crossing of the border. Where the lists differ, the rank climbs and compares the tops themselves.
- **A hard link** made behind the count, whose other name is then removed ahead of it, would escape. So a link charges the file to the trees that are still being counted.
- **The mirror of that** was missed at first. A file's second name was renamed from a counted directory into one that was not, which took the file out of the tree, and was then removed.
  The first 200 seeds passed, and 5 of the next 2,500 failed; the three of those that were traced had this cause. A file with several names now leaves no tree that is being counted.
  Two more seeds failed because the audit walked while the count after a removal was still running, so it now waits for that. Then 3,000 seeds passed, with 11,338 takeovers.

A count is over when all ranks have been idle at one moment. Each says for how long it has been, and rank 0 intersects those times.

One rank counted 2,041,976 imported inodes in 21.8 s, or 94,000 a second (an optimised build, 8 cores, the local store). Meanwhile a `mkdir` on that rank took 6.7 ms at the median and 14.7 at most, against 2.5 and 7.8.

## Hard links
XFS refuses a link into another project. Here every job links one reference into its own directory, and that must take no lock on the file, so a link changes no charge.
The price is that a file which is linked out and then deleted inside stays charged, since nothing leads from a file to its other names. `quota recount` gives the tree a new id, which ends that.

## Limits across ranks
| Option | Against |
|---|---|
| Grants from a master, as in Lustre | Near the limit every request waits for the master, and for recalls from ranks that may be dead |
| In the rank map | It goes to every client, and a change of it is a write to the store |
| Every rank tells every other | Messages grow with the square of the ranks |
| **Rank 0 polls for changes, five times a second** | Other ranks' usage is up to 0.5 s old |

A script showed that this lag has no bound in bytes for renames, since each large file fits by itself. So a rank remembers for a second what its transactions have added elsewhere, and a change that fits only without that waits.

Full accounts are told to every client of a rank. Telling only those that had written to one would give each new process a free buffer, without end.
A writer at 10 MiB a second put 44.75 MiB into a quota of 8, because an open file was committed only after 5 s. A file under a quota is now committed after 1 s once it is a block ahead, which made that 12.25 MiB.
`dd` at 308 MB a second was stopped at 199 MiB of 100, after 0.68 s, and there was room again 5 s after its `rm`.

Freeing a file's charge at its last unlink would be quicker, but an open file with no name could then grow for ever. So it counts until it is purged.
A dead client holds purges up for ten minutes, so a deletion in a full account now counts as waiting for that client, which cuts it to 45 s.

## What it costs
Each run had a new cluster of one rank on the local store. "Three quotas" are on `/`, its user and its group.

On 32 otherwise idle cores, with release builds of 16 codegen units, `20146565` (before) and `574da7c6` (after) ran in turn.
The host held the first "after" run up a little, and the last badly: its processors waited for 34 and 155 s, against 3 to 7.

| | Before, eight runs | After, no quota | After, three quotas |
|---|---|---|---|
| `saturation`, thousands of safe changes a second | 36.6 to 44.2 | 38.9, 35.3, 34.8, 27.1 | 36.8, 36.2, 33.8, 32.1 |
| `saturation`, thousands of reads a second | 305 to 397 | 368, 359, 307, 224 | 341, 327, 333, 256 |
| `workflow`, seconds | 19.3 to 20.6 | 22.6, 19.5, 20.5, 27.3 | 21.0, 20.1, 19.8, 25.6 |

Identical runs differ by a tenth, so these cannot show 3% either way. Changes do look slower after, even with no quota, and two finer measures did not bear that out:
- In a profile of the holder under `saturation`, the functions for quotas had 0.12% of the samples with no quota. With three they had 0.33%, and encoding cores and allocating had 0.64% more: 0.85% in all.
- In six pairs of short runs on 8 cores of a busy machine, the holder's median was 10,700 requests for each second of processor time with no quota, and 10,670 with three. For reads it was 26,600 and 27,700.

## Review
Somebody who did not write this attacked it for 35 minutes, half of them spent on a mend, on three ranks and two mounts. Limits were tried on both stores, and faults only on the local one.

**What held.** Writers got EDQUOT, and kept every accepted byte, when a quota, a `chown`, a rename or a migration came after their `open`. So did appenders on two nodes, mappings, SQLite, `O_TMPFILE`, `copy_file_range` and `import --tree`.
Usage equalled `rankfs du` after `find --delete`, after a drain and a handover during a count, and after 100 s of links, renames and `chown`s beside 98 quota commands, with servers and commands killed and paused. That last needed the killed commands' sessions evicted first.
With rank 0 and every standby stopped, another rank still refused, and `df` answered in 1 s. The cases and the simulator's tests passed ten times of ten. No older test was changed.

**What did not.** `check` called any large quota tree damaged ([E560](bug-E560-check-calls-a-large-quota-tree-damaged.md), mended).
A confined mount learns the path and totals of another tree from a file that is linked in from there, and a deleted file that another node had cached counted for 13 to 16 s, not 10. The first is mended ([H580](bug-H580-a-linked-file-names-another-trees-quota.md)), and the guide says the second.
