# Our own tables, not SlateDB's

**Question.** The starting design asks for SlateDB or its parts, if it can run on our store, under our fence and in the
simulator. This verdict comes from reading version 0.18.0; it was not built or timed.

| Need | SlateDB |
|---|---|
| Our journal and store | Possible: it now takes a custom log writer, and `object_store` is a trait |
| A read that answers at once or says "cold", inside a state machine | `get` is `async` and returns an owned buffer |
| Driven step by step by our simulator | Its background work runs as tasks on a runtime |
| The manifest under our epoch guard, holding the ledger | It has a manifest and a writer epoch of its own |
| Its parts alone | The block format, table builder and memtable are private modules |

**Verdict: no.** The second row decides it: every operation of a rank is a plain function that is run again after a
miss (`01`). We use `lz4_flex`, `crc32c`, `xxh3` and `hashbrown`, and write the tree.

**The tree.** A few layers, each with a root, partitions (an index, a filter, up to 64 blocks of 8 KiB), and blocks.
The manifest has one line for each layer, so a takeover reads nothing that grows with the files stored.
Compaction is tiered, four to one. That was chosen on paper: 400,000 rows a second, rewritten about 20 times by
levelling, is more than the 5 to 9 million rows a second at which one core writes a table, once reading and merging
are added. Everything is merged when a quarter of all rows are tombstones.

**Measured** with `cargo run --release -p rankfs-database --example measure`, on a loopback Ceph with three copies.
The machine was overloaded throughout (load 65 to 125 on 32 cores), and these are single runs. Rows are synthetic: 100
bytes a file, of which about 15 do not compress.

| | |
|---|---|
| `lookup --files 112000000`: bulk load on one thread | 4.8 million rows/s (8.9 million into memory) |
| Stored | 44 bytes a file |
| Cold takeover of that rank, with an empty journal: ready; first append durable | 8 and 39 ms; 101 and 133 ms (two runs) |
| `churn --seconds 600 --rate 100000`, a standby tailing | 99,999 changes/s, never throttled, journal at most 39 MiB; a third of the thread |
| Then a warm takeover: ready; first append durable | 14 ms; 26 ms |
| And a cold one, with about 17 MB of journal | 407 ms; 422 ms |

**Not done.** A row that dies young still leaves a tombstone until a merge reaches the oldest layer; dropping it sooner
needs the older layers' filters in the checkpoint's job. Compaction rewrites ranges that no other layer overlaps.
A scan has no filter, so a cold one reads a block from every layer.

Later, layers were divided into tables, and compaction into steps that skip what nothing overlaps: see [90](90-compaction-in-steps.md).
