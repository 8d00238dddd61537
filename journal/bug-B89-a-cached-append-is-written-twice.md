# B89. An append through the cache is also written over another node's

State: mended

**How it showed.** With no fault, a program with a ring appended short records after `fcntl` had set `O_APPEND`, while a neighbour stored to the log's header through a mapping and another looked at its size. 16 of 4,000 records were gone from the stored file.

**Found by.** A tester of the mend of [B87](bug-B87-a-program-with-a-ring-tears-its-appends.md), on real processes. The older program did it too.

**Cause.** The kernel copies the record into its page, at its own guess of the end. If it gets a larger size while the append waits for its commit, a write-back carries the record, and the mount took that for stores.

**Mend.** From the moment that a cached write arrives, its bytes count as no stores (`mount/src/kernel/originals.rs`).

**What is left.** By reading, a write-back that the mount reads between the kernel's copy and the write's own request is judged as before. That needs a new size in the same instant, and was never seen.

**Test.** The case `a_cached_append_is_also_written_over_anothers` lost 33 records without the mend, and none in nine runs with it. `the_bytes_of_a_write_that_is_under_way_are_no_stores` stages it exactly.

**Cost.** None was measured.

**Review.** Its case lost 48 records on the old program, and none with the mend. With up to four neighbours that stored and three that looked, none of 44,700 records was lost, nor any in 877 files of an earlier tester's mixed load.
