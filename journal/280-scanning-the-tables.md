# 280. Scanning the tables for `du`, `find` and `check`

## The problem
`du -s` through a mount took 29 minutes for 5 million files. `check` read as many in 32 s, but through the ranks' own threads and caches, and with 100 bytes of
temporary files for each inode: 180 GB for 1.8 billion. The goal was `du` over 100 million files in 10 s, and `find` in 2 minutes.

A file is three rows, in 51 bytes of tables. So 100 million are 300 million rows and 4.8 GiB. At about 100 ns to unpack, merge and decode a row, that is 30 s of processor time at least. It has to be spread over cores.

## Where the scan runs
| Option | Why not, or why |
|---|---|
| Pages of rows from the rank, as `check` had | 170,000 inodes a second, on the thread that jobs wait for. Ten minutes for the goal |
| Recursive sums in each directory | Not built. Every change would write up to the root, across ranks, and `find` would gain nothing |
| Jobs on the holders' other cores | Not built. It would grow with the ranks. But a name and its inode may be on two ranks, so they would have to exchange rows, and it takes cores from the servers |
| **The command reads the store** | Chosen. A rank answers one query. The price is that all tables cross the network to one machine |

## Names, and not parents
The first plan was to read only the inodes and add each to its `parent`. That is wrong. After `ln work/f out/f; rm -r work`, which is how pipelines publish, the file has one link and its parent is gone, and nothing in its row shows that.
So the entries must be joined to the inodes, and one join now serves all three commands:
1. The keys are divided into pieces of about 128,000 rows, by the tables' roots. A thread reads one piece of all ranks together, so an inode that migrates stays in its piece.
2. A first reading of the entries finds the directories, and how much each piece gives to each piece of inodes. For `du` and `find` it goes down a level at a time, and reads only the pieces that the tree is in.
3. The inodes are taken in rounds of 512 MiB of names. A round reads again only the entries that reach into it.

If files were numbered with no regard to their directories, every round would read all entries. That is quadratic in time, and still bounded in memory. An external sort would avoid it, at the price of the temporary space that was to go.

## One moment across ranks
A snapshot would give one instant. It was not used, because it pauses every rank, and a killed command would leave it to keep deleted files for ever.
Instead the command first asks every rank for its last record, and only then reads the journals. So if a migration's commit is in the cut, its share is in the receiver's journal, and is applied from there.
What shows on both ranks is counted once, and the `Export` and `Sweep` rows say which copy of a directory's names counts. `du_is_exact_while_a_tree_moves_between_ranks` tests that.

A holder may delete a table under the scan. The piece is then read again from a later cut. A fixed ten tries for that came first. With many busy ranks those could run out, so it now goes on until the same failure comes twice in a row.

## Figures
100 million generated files in 2.1 million directories on four ranks, in the local store and in the page cache. An optimised build without LTO, on 8 cores of a machine whose other cores had a load of 140.

| Command | Seconds | Processor, s | Memory, GiB |
|---|---|---|---|
| `du /`, four runs | 10.8, 9.9, 9.9, 11.2 | 67 to 72 | 2.2 |
| `du` of 4,096 of those files | 0.13 | 0.3 | 0.2 |
| `find / --user U --unused-for 30d` | 12.0 | 80 | 2.3 |
| `find /`, printing every path | 18.5 | 128 | 2.3 |
| `check`, of files without contents | 61 | 445 | 2.7 |

So on 8 cores `du` missed its goal in two runs of four. More cores were not tried. Its profile is flat, and the entries are read twice. Looking up each name's piece took 8% of it, so the last piece is now tried first. The gain was lost in the noise: 68 s of processor time before, on other cores.
A fifth of the time is the kernel's, mostly for fresh pages. A longer purge delay in the allocator made no clear difference, and was left out.
On RADOS, with the OSDs on the same three cores, `du` of 2 million files took 1.1 s and `check` 5.3 s.

The figure for `check` is from before [E560](bug-E560-check-calls-a-large-quota-tree-damaged.md), whose mend reads the inodes once more.

## Review
About 15 minutes on real processes, shared with 281 and 282, on both stores. `du` and `find`, in tiny pieces, stayed exact through pins, added and drained ranks, snapshots, killed holders, and links and renames across ranks beside them, though that was only a dozen scans.
`check` wrongly found a subdirectory "charged to other quotas" in a quota's tree that spans several pieces, which its author had just found too. Bad arguments got clear errors. No older test was changed, and the new ones on real processes passed ten times in ten.
