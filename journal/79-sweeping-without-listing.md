# Finding leaked blocks without listing the pool

**Problem.** A rank deletes a session's unused block ids when it evicts the session. But an evicted mount may only have been frozen.
When it wakes it finishes its upload, under an id that nobody will ever look at again. The simulator knew, and looked away: its
workload skipped the uploads of evicted clients, with a comment that they would stay for good. There is a second, rarer way. A
try that got no answer can land after its retry was committed, and after the file was removed.

**Options.** Only the last was built. The others fell to the arguments here, and not to measurements.
1. **List the pool, and ask each block's owner whether it uses it.** This was the plan, and is why a block carries its inode number.
   It costs a read for each of billions of objects, and a search of the file's chunks for each, since a block does not know its offset.
   Worse, it deletes for the *lack* of a row. A file in the middle of a move, or a damaged table, would lose live data.
2. **Fence the ids in the store,** by creating an empty object under each. That swaps a rare leak for a certain one.
3. **Let the mount clean up** when it learns of its eviction. It may be killed first.
4. **Remember the ids that were given up, and look again.** Every block's id was reserved in the journal first. So the ids under
   which a leak can appear are known exactly, and they are few.

**Choice: the fourth** (`0c6d507`). An id that a durable record has given up can never join a file, so deleting it is safe at any time,
and even by a deposed holder. The cost depends on how many sessions end, and not on how large the pool is.

| Ids | Looked for | Looks | A late upload is gone by |
|---|---|---|---|
| Of an evicted session | For a year | About 40 | One and a half times its lateness |
| Unused at a goodbye, given back, or of a block that was sent twice | For 1,000 s or more | 6 | Four times its lateness |

A look is a read, and is followed by a delete only if it finds something. It has jobs of its own, so that a flood of unused ids
does not delay the freeing of real space. The schedule counts the seconds for which the rank has had a holder, which the ledger keeps. A
holder's own clock starts again at each takeover, so a wait of months would never end, and the wall clock may jump. A rank
that is drained hands its rows to its heir.

The simulator's evicted clients now upload like the others, and every run still ends with the pool equal to the files' extents.
`garbage.rs` has a frozen client upload three times, across a takeover and a drain, and fails if the sweep is taken out (`NoSweep`).

**What it cannot find** is an object under an id that no rank gave up: one that a hostile client invented, or one that was lost with
damaged metadata. That needs option 1, on a consistent snapshot and with an administrator's consent, so it belongs to `rankfs check`.

## Drafts in the local store
The local store writes an object as a draft and then links it into place, so a killed writer left its draft. Old drafts were removed
only when some process opened the store, and only after an hour, since a live writer's draft looks the same. A draft now has no name
(`O_TMPFILE`), and the kernel frees it with its writer. A file system that lacks that still gets the old way.
