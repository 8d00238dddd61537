# Packs: file contents out of the tables

**Problem.** Files of up to 64 KiB are to travel with their change ([118](118-small-files-through-the-rank.md)), so their bytes are rows in the journal. Left in the tables, they
would be a hundred times the metadata. Every compaction would rewrite them, they would push names out of the cache, and they would fill the
metadata pool, which is small and on flash. [138](138-what-packs-cost.md) has the measurements of what was built.

## What is moved
1. *Every large value, unknown to the rank,* as RocksDB's blob files do. Then the purge, which decodes a chunk to find its blocks, would read every deleted file back, and
   `rankfs check` would pull all contents through the rank.
2. *A row of its own for a small file's bytes.* Writes, truncation, migration and late commits would all need a second case.
3. **The tail of a value.** A chunk is stored as its outline and then its inline bytes. The rank tells the database where the head ends, and nothing else. `get` and `scan` give whole
   rows as before, so writes and migration did not change. The purge, truncation, drains and `check` ask for heads, and read no pack. So a file whose pack is damaged can be deleted or overwritten.

A tail of under 256 bytes stays in its table: a pointer, the key and a tag would cost a fifth of that again, and a second read.

## How space comes back
1. *Read a pack, look up each key, and journal new pointers* (WiscKey). That is a cold look-up for each file, and records that the rank did not make, racing with those that it did.
2. *Keep pointers fixed, and map them to new places.* No table is rewritten, but each read has one more index to fetch, and what is dead must still be found out.
3. **Let compaction do it.** Each pointer is in exactly one table, so the step that drops it can subtract its bytes, and the manifest has an exact count for each pack. Repacking is a compaction
   of all the layers that also copies the entries of some packs. It goes in the steps that compaction already has ([90](90-compaction-in-steps.md)), so a crash needs nothing new, and the survivors of many checkpoints end up in key order.

Only the third was built. Its price is that repacking rewrites the tables that point into packs, which are about a hundredth of the packs' size.

**The design said to rewrite a pack when it is half dead. That cannot keep space under twice what is live:** every pack may stand just short of half, and the deletions that no compaction has met come on top, up to an
eighth. So repacking begins when three eighths of all the bytes are dead, and takes each pack that is a third dead: at worst 1.6 × 8/7 = 1.83. Going by the total also leaves a few dead packs alone in a large rank, where a pass over the tables would not pay.

## Where they lie
In the data pool, which is large and may be erasure-coded. That has three consequences.

**Every client can read it.** So each entry is sealed with AES-GCM, under a key for that pack from a secret in the manifest. Blocks need a digest besides, because their readers hold the key. No client ever has a pack's, so the tag is enough.
The cache keeps pages as they are stored, and an entry is opened when it is asked for. So reading ahead decrypts nothing in vain, and damage costs only the entries that it touches.

**It cannot be listed,** and listing is how leaked tables are found.
1. *Reserve names in the manifest before using them.* A first checkpoint would wait for a manifest, and a successor with a long journal could run out.
2. *A marker in the metadata pool for each pack's whole life.* Each rank lists that pool every ten minutes, and it would hold millions.
3. **A marker only until a manifest names the pack.** At the other end of its life, a pack stays in the manifest, with nothing alive, until it has been deleted. A marker that nothing accounts for has its pack deleted at
   each listing for a week, since a frozen holder may yet write it. A rank that retires first merges its tables and deletes its last packs, which nobody would do afterwards.

**It may be full or down while names are fine.** A checkpoint that waited for it would stop the rank. So a job gives it 10 s, and then the checkpoint is made again with the tails in the tables. The rank sends small files round from then on, so
at most one journal's worth is stranded, and a later compaction moves that out. Reads of packs have their own slots, and deletions their own queue.

## Reading ahead
Reading forwards from a miss suits inode order, but programs read a directory in the order of its names. So a lone miss reads only its own pages, and a miss near any of the last 64 reads the whole aligned MiB.

## Left as it is
- The manifest lists every pack, and the sample of dead bytes counts an eighth of each tail. By my estimate that is 3 MB for each TB of small files in one rank, written at each checkpoint.
- A data pool that is quite full frees only packs with nothing alive.
- A standby caches no packs, so after a takeover the first read of each small file goes to the store.
- A stray pack that lands after its rank has retired, or over a week late, stays for ever.
