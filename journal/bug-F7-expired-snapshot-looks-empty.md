# F7. A mounted snapshot that expires lists directories as empty

State: mended

**How it showed.** After the schedule removed a mounted snapshot, its directories were listed as empty with no error, and its
files gave ENOENT.

**Cause.** The rank answered `Stale`, which means that one file is gone, and which the mount and the C library's `readdir` treat
so.

**Mend.** The rank answers EIO.

**Test.** The last check of the test of confined credentials in `crates/sim/tests/sim/snapshots.rs`, which demanded `Stale`
before, and the case `expired_snapshot_shows_empty_directories`. With the mend taken out, that case first passed: the mount now turns the old answer into ESTALE, and it took any error. It now demands EIO, fails without the mend, and runs in CI.

**Cost.** None.

**Review.** A mounted snapshot was removed, and another made under its name. Reads of a large and a small open file, a listing through an open directory, and look-ups of a present and an absent name all gave EIO.
