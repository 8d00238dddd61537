# F14. A schedule that keeps 63 snapshots fails every backup but the first

State: mended

**How it showed.** With 64 snapshots, a backup could not take its own before it removed the last one's.

**Cause.** Backups counted against the same limit as the rest.

**Mend.** They have a limit of their own, and a backup into a new folder leaves its last place free. Also, `rank drain` now says
what removing a backup's snapshot costs, where it only advised that.

**Test.** `backups_go_on_when_there_is_room_for_no_other_snapshot` in `crates/rankfs/tests/cluster/mount/backups.rs`.

**Cost.** A manifest may list 128 snapshots.

**Review.** The Rust test fails without the mend.
