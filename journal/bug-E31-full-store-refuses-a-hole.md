# E31. A full store refuses to punch a hole

State: mended

**How it showed.** By reading: once a rank had used its share of the reserve, it let a file be truncated and gave ENOSPC for a
hole, which frees room just as well.

**Cause.** A hole is sent as a write.

**Mend.** It is judged as a truncation is.

**Test.** `a_full_store_lets_a_hole_be_punched_whenever_it_lets_a_file_be_cut` in `crates/rank/src/rank/changes.rs`.

**Cost.** None.

**Review.** The test fails without the mend. A hole was punched in a full store of each kind, after a takeover. By reading, a hole can carry no contents.
