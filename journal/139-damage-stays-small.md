# Damage to a table stays small

**Problem.** One flipped byte in a table made all 306,516 inodes of a rank unreachable. The holder that met it halted, and so did each successor. Even `rankfs check` took a serving rank down by finding it.

## Reads
A root, an index or a block that cannot be decoded, or whose object is missing, is remembered. A read that needs it fails, and is never answered from an older layer, which could bring a deleted file back. Blocks that came in the same read are
used. So a flipped byte in a block costs that block: some hundreds of rows. In an index it costs a partition, and in a root the table's whole range, less the keys that a newer layer answers for.

What should the rank do with such a failure?
1. *Treat it as EIO everywhere.* That is what packs did at first. But some operations take any failure for a fact about the namespace: a confined client's file would have counted as outside its path. And a replay would have
   been given another result than its early reply.
2. **Give it a kind of its own,** `Stop::Damaged`, which no operation mistakes. Only a query, or a change that has not been answered before, turns it into EIO. Replays, transactions and background work try again later, and are reported as stuck.
   A listing leaves out the attributes that it cannot read, and a directory is then not leased whole.

## Compaction
1. *Copy what is sound, and write a marker for the lost range.* Compaction could then go on as usual, but the damage would become permanent, and restoring the object would no longer help. That belongs to a repair that an administrator asks for.
2. **Leave the layer alone.** A compaction that meets damage ends where it is, which leaves sound layers ([90](90-compaction-in-steps.md)). Newer layers are merged among themselves, so changes go on. Dead rows and packs are not freed meanwhile.

## The scrub
The holder reads one table at a time from the store, and each of them once a day. The manifest has its place, or a rank with frequent takeovers would only ever read the same few. It goes from the newest table down, since going up it would chase new
ones and never come round. Damaged tables are read every 30 s, so a restored object is in use again with no command. A standby ignores damage in tables.

## Not done
- Nothing is repaired: the object must be restored.
- An operation across ranks that needs a damaged row on the *other* rank waits, and does not fail. So does a purge, with all that are queued behind it.
- The scrub reads no packs. `rankfs check` does.
- `rankfs check` stops at the first damaged block, and says so.
- The simulator does not damage tables, since its judge knows no EIO. The database's own tests do, and one test on real processes.
