# F1344. A purge beside a snapshot can use a full store's reserve up

State: open

**Found by.** A model, while staging [E1329](bug-E1329-a-purge-out-of-room-removes-unlisted.md). The release does the same.

**How it showed.** A store of 64 MiB was full, and had a snapshot. A purge of 30,000 long names removed about 20,000, by which time the disk had no block left. No rank could then append to its journal, so the purge waited without end. On a store of 300 MiB a purge of 60,000 stopped in time, with ENOSPC.

**Cause.** It was not traced. By reading, a rank judges its use of the reserve by the growth of its live tables alone, which leaves out its journal and the tables that only a snapshot keeps (`database/space.rs`).

**Mend.** None was tried. Add space. On a full store, remove the snapshots before a large purge.

**Test.** `a_purge_beside_a_snapshot_leaves_room_for_the_journal`, which is expected to fail.
