# F3409. Reading a file in each snapshot runs the mount out of memory

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** An ordinary user ran `cksum .snap/*/FILE` on a file of 130 MiB in 38 snapshots. The mount passed 3 GiB in 5 s, where the guide allows it 2. The same bytes from one snapshot took 250 MiB.

**Cause,** by reading. Each snapshot gets a client with its own cache of 128 MiB (`mount/src/snapshots/clients.rs`), and only descriptors bound their number. Nothing else under `.snap` is in a budget either: 400 open directories took 800 MiB, and `du` of 760,000 files left 310.

**A mend to try.** One cache and one budget for all those clients. Use the users' shares for listings, and prune these nodes. None has been built.

**Test.** `reading_a_file_in_each_snapshot_stays_within_the_mounts_memory` is expected to fail.
