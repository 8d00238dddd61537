# 360. A repair gives up only what it has failed to read

## The problem
[285](285-repair-by-salvage-and-mending.md)'s tests garbled bytes. A real disk gives EIO for a range, an erasure-coded pool does so for a stripe, and a replicated one gives no answer at all.
Every reader took one error for the loss of all that it had asked for. For 16 KiB of bad disk a repair removed 11,229 readable files ([E1210](bug-E1210-a-bad-sector-costs-a-whole-object.md)).

## The options
| Option | For | Against |
|---|---|---|
| Each format retries by its own units: blocks, frames, entries | No byte more is read than needed | Three mechanisms. A journal's frames, and a table without its index, have no known units |
| The store reads round damage by itself | No caller changes | Whoever has no checksum would get zeros in silence |
| **One function turns an error into zeros, for callers that have checksums** | EIO becomes garbling, which every format already survives | A wholly bad range costs about four reads for each 4 KiB |

Only the last was built (`store/src/remains.rs`). It halves a failed read down to 4 KiB, and then searches that piece's two ends to the byte. Stopping at 4 KiB would lose
sound bytes on the local store, whose header of 48 bytes shifts every sector. One read beyond the object's end first shows whether anything of it answers.

**A bad first sector** takes the local store's header, and with it every ordinary read. The names of its files say enough to do without (`store/src/local/scavenge.rs`).
A repair reads such a table, ledger, pack or block as if it were sound, and stores it anew. An object that merely has bad sectors is not replaced, since Ceph may yet mend it for the snapshots that share it.

**Blocks** stay where they are, with extents clipped to their sound segments. Copying those into a new block would have needed ids and a place in the pool. A bad index is worked out again ([E1801](bug-E1801-a-damaged-index-costs-a-whole-block.md)).

## The judge
`cases/repair/salvage.py` records all that a user can see: each path's owner, mode, time, links, extended attributes, seal and contents in pieces of 16 KiB, the same for every snapshot, and the quotas, limits and schedules.
After a repair, any difference that the report does not name fails, as does an unreadable file, a `check` that fails or a second repair that finds work. It then counts the pieces that are nowhere any more. These are for a stopped cluster, in one run:

| Object | Garbled | EIO in part | Bad header | Cut short | Missing |
|---|---|---|---|---|---|
| Journal | 1 | 3 | 0 | 2 | 17 |
| Table | 46 | 46 | 0 | 104 | 128 |
| Pack | 1 | 1 | 0 | 31 | 61 |
| Block | 1 | 1 | 0 | 19 | 19 |
| Ledger, manifest | 0 | 0 | 0 | 0 | 0 |

With the holders serving and their caches warm, only the block lost any, and as many.

The lesser objects, which hold nothing of any file, are damaged all at once in each way, and cost nothing. So does silence: each object's reads wait until the repair has named it, with the holders serving and stopped.
A first staging of that swapped the file under a waiting read, which the local store rightly takes for a deletion.

`cases/repair/rot.py` garbles the disks of real OSDs under the same judge, by hand. Pieces lost:

| Pool | Object | Lost | |
|---|---|---|---|
| Erasure-coded | One stripe of a pack | 4 | EIO for that stripe |
| | One stripe of a block | 1 | |
| Replicated | A block | 19, which is all of it | No answer, until it was given up as the repair advised |
| | A pack or a table that its holder had cached, or its journal | 0 | The same |

## What went wrong
- Clipping an extent was not enough. A streaming reader fetches whole steps around what it needs, so the sound part of a repaired file would still have given EIO.
- The first thought for silence was a timeout that counts as damage. An outage of Ceph would then have had a repair delete every file. So silence is only ever named.
