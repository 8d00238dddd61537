# H1. Three messages hang a holder and both standbys

State: mended

**How it showed.** A read-only credential answered the census with 400,000 inode numbers that shared a bucket of a hash table.

**Cause.** The hash had no seed, and the answer no bound.

**Mend.** Every hash table of a rank, its ready pages and the database's memtable use `proto::hash`, whose seed is drawn for each process. The rank's crate no longer depends on the unseeded hash.
The simulator fixes the seed for its own threads. An answer to the census names 4,096 inodes at most, and adds nothing to any table.

**Test.** The test in `proto/src/hash.rs`, and the case.

**Cost.** The memtable hashes each key once more. Not measured.

**What is left.** The row cache and the tables' filters keep their known hash. A collision there costs one miss, and lengthens no chain.

**Review.** Somebody else read the mend, and saw the case pass with it and fail with the old program.

Later the daemons' crates were searched again for unseeded tables. Those that remain are keyed by a connection's number or a credential's name, or belong to `rankfs check`. The hash that names capabilities could be aimed: see [H17](bug-H17-a-name-stands-for-the-root.md).
The hostile client now sends numbers that would collide (`crates/hostile/src/aim.rs`).
With each answer put into an unseeded table before its length was checked, `rankfs chaos hostile --seed 1` hung a holder within a minute, and failed. Without that, the same seed hung nobody in 90 s.

A second reviewer put the cause back in the same way. With `--starved`, seeds 1 and 2 each hung a holder, which its watchdog ended within a minute, and both runs failed.
