# F9. A snapshot keeps giving EIO after its table is put back

State: mended

**How it showed.** A damaged table was restored. The present could be read again within a minute, and the snapshot that shared it
never.

**Cause.** Each snapshot's reader remembers damage by itself, and the scrub rechecks only the present.

**Mend.** Snapshots' readers forget the damage every 30 s, so the next read tries the store again.

**Test.** `a_snapshot_can_be_read_again_once_its_tables_have_been_put_back` in `crates/database/tests/database/damaged_tables.rs`,
and the case `snapshot_keeps_damage_that_was_mended`.

**Cost.** None to speak of.

**Review.** The Rust test fails without the mend.
