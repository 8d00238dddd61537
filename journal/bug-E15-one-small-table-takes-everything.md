# E15. The loss of one small table gives EIO for every older file

State: mended

**How it showed.** A table of 290 bytes, from a checkpoint with one new file, was lost. All 3,000 older files gave EIO.

**Cause.** Such a table has rows of every kind, so its range spans nearly all keys, and only the table itself could say which of
them it has.

**Mend.** For each table of less than one object, the manifest keeps its 64 widest holes: ranges between two neighbouring rows. A
read or a scan inside a hole needs nothing of the table. That is exact for a table of up to 65 rows. Any other has its keys stored a
second time, in a small object beside each of its own (`database/src/table/keys.rs`). They are read only once the table is found
damaged, and then spare every read and listing that has none of them. No manifest names them, and a table
whose keys are lost too costs what it did before, until it is next rewritten. So do tables beyond 8 million damaged
rows in one rank.

**Test.** `a_small_table_that_is_lost_takes_no_rows_from_between_its_own` and
`a_large_table_that_is_lost_takes_only_its_own_rows_and_its_keys_go_with_it` in `crates/database/tests/database/damaged_tables.rs`, and
the case `larger_table_takes_the_files_between_its_own`, which was expected to fail until the keys came.

**Cost.** Up to 128 keys in the manifest for each small table. Twice as many objects for the others, and more space: 2.7 MB of keys
beside 15.2 MB of tables, for a generated import of 306,282 inodes. `status` does not count those. The time to write them was not measured.

**Review.** Restored tables had no keys, and some others could not use theirs: [E25](bug-E25-a-table-does-without-its-keys.md). A path through a directory whose counts were in the table failed now and then: [E27](bug-E27-sound-files-fail-below-lost-counts.md). The case is run by hand, and the two Rust tests
stand for it. The keys are a new kind of object, and the version of the stored format is now 11. A store and a backup of version 10 were
given to this program, and the reverse. Starting, `journal verify`, `abandon-tail` and `restore` each refused by name, no file of the store changed its size, and its
own program then served it. The refusal told of an older store to "run a newer one", and now says to run the one that wrote it.
