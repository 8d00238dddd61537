# F1344. A purge beside a snapshot can use a full store's reserve up

State: mended

**Found by.** A model, while staging [E1329](bug-E1329-a-purge-out-of-room-removes-unlisted.md). The release does the same.

**How it showed.** A store of 64 MiB was full, and had a snapshot. A purge of 30,000 long names removed about 20,000, by which time the disk had no block left. No rank could then append to its journal, so the purge waited without end. On a store of 300 MiB a purge of 60,000 stopped in time, with ENOSPC.

**Cause.** The journal. A segment is deleted only after it has rolled over at 16 MiB, and that store's whole reserve was 8 MiB. And changes count against a rank's share of the reserve only at a checkpoint, which came after 8 MiB, or sooner if a sampled row happened to be deleted. So the purge failed only in some runs. It needs no snapshot: renames alone did the same.

**Mend.** While the metadata pool is nearly full, a rank rolls over and takes a checkpoint after a sixteenth of all the room that is left, the reserve included.

**Wrong guess.** The tables that only a snapshot keeps were suspected too. Merges of those are already bounded.

**Cost.** More checkpoints on a nearly full store whose reserve is under 256 MiB. None on others.

**Test.** `changes_that_add_nothing_leave_room_for_the_journal`, which fails without the mend, and `a_purge_beside_a_snapshot_leaves_room_for_the_journal`.
