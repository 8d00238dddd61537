# E25. Some tables have no usable second copy of their keys

State: mended

**How it showed.** By reading the mend of [E15](bug-E15-one-small-table-takes-everything.md), and then in tests. The loss of such a table gave EIO for all rows
between its own too. That was so for every table that a restore had put back, and for one whose last row happened to fill an object.

**Cause.** No backup had the keys. And the next object of such a table has only its root, so the list of keys beside it is empty. An
empty list counted as damaged, and with it all the table's others.

**Mend.** An empty list is sound. A backup copies the keys, and a restore puts them back. Both do without any that they cannot read.

**Test.** `a_lost_table_spares_the_rows_between_its_own_wherever_its_last_object_begins` in
`crates/database/tests/database/damaged_tables.rs`, and `a_restored_table_has_its_keys_again_and_a_restore_does_without_damaged_ones` in
`crates/rankfs/tests/cluster/mount/backups.rs`.

**Cost.** A backup is larger by the keys, and has up to twice as many files. Not measured. The format of its index is the same.

**Review.** One file of keys in a backup was overwritten and another deleted. The restore gave back all 76 files, and `check` and the next backup passed. By reading, a flaw in one list of keys voids all of that table's, which costs only EIO.
