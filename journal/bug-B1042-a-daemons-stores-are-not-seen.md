# B1042. A daemon's stores through a mapping are not seen within 5 s

State: mended

**How it showed.** After `fork` and `setsid`, and the exit of the opener, another node had not seen them in 20 s. `938540b6` is the same.

**Found by.** A tester of the mends, which is a model, on real processes.

**Cause.** B1024's mend wrote back only the files that their opener's job had mapped. A mapping or a descriptor can reach any process.

**Mend.** Every file that may have stores is written back. Only if more than 16 are due at once does the mount search all processes' mappings, and leave out the files that nobody has. A search that fails or is late leaves out none (`mount/src/ops/mappings/old_stores.rs`).

**Cost.** An errand of the helper's every 5 s for each file that has been used through an `O_RDWR` descriptor which is still open, or that search. Not measured.

**Test.** `a_daemons_stores_are_seen_with_no_sync` and `a_daemons_stores_are_found_among_many_open_files` failed before.

**It widens [B63](bug-B63-the-helper-overlooks-a-lease.md),** since the helper now also opens files that nobody has mapped.
