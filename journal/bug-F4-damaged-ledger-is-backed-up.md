# F4. A damaged ledger is backed up over the good backup

State: mended

**How it showed.** One bit of a ledger object flipped before a backup copied it. The backup and its restore succeeded, and the
cluster did not start.

**Cause.** Only tables were verified, and in a reading of their own, before the one that was copied.

**Mend.** The ledger and the tables are verified in the folder, after they were copied and before the index is replaced. A restore
does the same again before it erases anything.

**Test.** `a_snapshot_whose_ledger_is_damaged_makes_no_backup` in `crates/database/tests/database/offline.rs`, and the case
`backup_copies_a_damaged_ledger`.

**Cost.** A backup reads the store once where it read it twice, and the folder once more. Damage to a table that the folder
already has no longer fails a backup. Not measured.

**Review.** The Rust test fails without the mend.
