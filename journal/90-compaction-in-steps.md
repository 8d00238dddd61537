# Compaction in steps, and counting dead bytes

**Problem.** Four tests from outside, with one root: a layer was one table, which could only be rewritten whole, and only counts of rows said when.
- With tables at 55% of the store, a compaction filled the rest, failed, left its output for 30 s, and began again.
- Each import became the oldest layer, so an import of one file had the whole rank rewritten, and nothing merged the imports that came meanwhile.
- Deleting 100,000 files of 4,000 bytes freed nothing, since they were few rows among many.
- A temporary file with a long name left a tombstone, and an empty spool directory stayed slow to list.

## Room
1. *Levelled compaction* needs little room, but rewrites each row about twenty times even if nothing is ever deleted. `05` rejected it for that.
2. *Compact only if there is room.* Then a store that is over half full never frees anything.
3. **Keep the tiers, and merge in steps.** A layer is now a row of tables, each for a range of keys. A step writes one table into the oldest layer of the merge, and takes that
   range out of the newer ones by raising their first keys. The state after any step is a sound set of layers, so a step needs no record of its own, and a successor has nothing to resume.

We built only the third (`df07822`). A step deletes its own output if it fails, and the next does not begin until what the last replaced is on its way out.
Tables that no newer row touches are skipped, and an import goes among layers of its own size, which its new keys allow.
A table is a 256th of the rank, and 4 MiB at least. So a merge needs a percent or two of spare room, and the manifest lists some hundreds of tables. The ranges in the manifest also
say which keys a damaged table held.

## Dead bytes
1. *Weigh a tombstone by the average row,* as RocksDB does. That misses overwrites, and a few large rows among many small ones.
2. *Look the old row up at each commit.* That puts reads on the path of every change, and a takeover loses the sum.
3. **Sample the rows by size.** A row is in the sample if its key's hash is below a threshold that grows with its size, one for each MiB on average. A checkpoint sees which sampled rows it hides, and a
   compaction which it drops. No table is read for it, and the manifest grows by about eight bytes for each MiB of rows.

Everything is merged when an eighth of the bytes are dead. The holder asks the store for its free space once a segment. When that is scarce it allows a thirty-second. When
it is critical, checkpoints come four times as often, and writers wait while over a sixteenth is dead.

**A wrong turn.** Deletions are short records, so they can wait long for a checkpoint. We first took one every two minutes. In the simulator that pushed a quiet rank's rows out of memory, and on a
slow store a create then waited for a chain of cold reads. Now a checkpoint is also due when the sampled rows deleted since the last stand for a checkpoint's worth of bytes.

## Tombstones
The memtable leaves no tombstone for a row that it saw made. It learnt that the key was new from the row cache, which has no room for long keys. It now asks the rows themselves about those.
A file that outlives a memtable still leaves one, so scans count the dead rows that they step over. When they have stepped over as many as the rank has rows, a merge would have cost no more, and one is begun.

## Measured
Single runs on a machine with a load of 100 or more on 32 cores, so the waits are upper bounds. "Before" is a release build of `6c1af07`, and "after" a debug build.

| | Before | After |
|---|---|---|
| 40 imports of one file beside 20 million: written; longest `mkdir` | 1,961 MiB; 60 s | 1 MiB; 0.1 s |
| Tables at 55% of a 700 MiB store: time over 98% full, in 100 s; longest write | 88 s; 29 s | 0 s; 0.1 s |
| Live rows at 80% of it, and as many random overwrites of 60 KB as there are rows (9,786) | Full, with 1,092 done after 200 s | All done; at most 93% full; longest write 2.2 s |
| Tables with 2 million files; with 100,000 small ones more; after those are deleted | Not run here | 96; 460; 114 MiB |
| Listing an emptied spool, with names of 40 and of 64 bytes | Not run here | 0.7 and 0.9 ms |
| `measure churn` for 60 s, both debug builds: bytes written for each change, journal included | 214 | 199 |

**The price** is in the third row. On a store that full, overwriting 560 MiB at random wrote 9,400 MiB, since a merge must be made for each few percent of dead bytes and every table is touched.
With room to spare it is at most about eight times the dead bytes. A cold look-up just after a takeover may also need its table's root, of which there are now many. We have no figure for that from a quiet machine.

**Not done.** A table of a newer layer is always rewritten, even if it could move down whole. A store that is completely full still stops the rank, since a step needs room for one table.
