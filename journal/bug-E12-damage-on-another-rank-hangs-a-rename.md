# E12. Damage on another rank hangs a rename, and all renames on that mount

State: mended

**How it showed.** One byte of a table of rank 1 was flipped, and a directory of rank 0 above its subtree was renamed. The call
never returned, and the kernel held its one lock for renames.

**Cause.** A rank had no way to tell a peer that it cannot read a row. It never answered the fetch, or voted no, and the
coordinator tried again for ever.

**Mend.** It answers `DamagedRow` or `DamagedShare`. Every way in which a task can meet damage now leads to one place,
`Tasks::fail_for_damage`, which ends a change with EIO and lets background work go on trying. One wait is left, and is right: a
participant that has voted yes, and finds the counts that it must change damaged when the commit comes, keeps its locks until the
table is restored.

**Test.** `a_change_that_needs_another_ranks_damaged_row_fails` in `crates/sim/tests/sim/damaged_rows.rs`.

**Cost.** Two more kinds of message between ranks.
