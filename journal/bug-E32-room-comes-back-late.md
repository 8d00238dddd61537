# E32. On a full Ceph, writes are refused for 20 s or more after a removal

State: mended

**How it showed.** The case `full_ceph_cannot_be_emptied` removes a large file, waits 20 s and writes once. On a busy machine that
write got ENOSPC in three runs of four, with this case and its variants, though Ceph showed the room a moment later. A job that kept
trying could write after 22 s.

**Cause.** Waits added up: up to 8 s for the purge and as much for the collector, Ceph's own statistics, and the 2 s until a rank asks for
them again.

**Mend.** While the store is full or nearly so, the purge waits 1 s where it waited 4, the collector a quarter of a second, and a rank asks for
the store's room twice a second. No promise rests on those waits. On a full Ceph, writes then worked 11 s after the removal, in two runs of two.

**Test.** `a_full_store_frees_a_removed_file_without_the_usual_waits` in `crates/sim/tests/sim/garbage.rs`, and that case, which is no longer
expected to fail. The case's first form cannot pass: it closes the large file only in a child process, so the file stays open, and must keep
its blocks.

**Cost.** On such a store, a reader of blocks that have just been replaced more often has to start again, and each rank asks for the room four
times as often.

**Review.** The case needs a Ceph of its own and is run by hand, so the simulator's test stands for it. The mend itself was not attacked.

**Review.** Someone else ran the case on a very busy machine, and it passed. Its first form broke there, since Ceph did not fill within its minute. Had it filled, that form would demand the blocks of a file that is still open.
By reading, the shorter waits are for readers' convenience only: a purge still needs its census, and a block its durable record.
