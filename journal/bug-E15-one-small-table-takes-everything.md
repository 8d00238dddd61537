# E15. The loss of one small table gives EIO for every older file

State: partly mended

**How it showed.** A table of 290 bytes, from a checkpoint with one new file, was lost. All 3,000 older files gave EIO.

**Cause.** Such a table has rows of every kind, so its range spans nearly all keys, and only the table itself could say which of
them it has.

**Mend.** For each table of less than one object, the manifest keeps its 64 widest holes: ranges between two neighbouring rows. A
read or a scan inside a hole needs nothing of the table. That is exact for a table of up to 65 rows, and unlike a second filter it
serves listings too. A larger table that is lost still takes the sound rows that lie in its narrower holes, and one of 4 MiB or
more takes its whole range. Those give EIO until it is restored, and never a wrong answer.

**Test.** `a_small_table_that_is_lost_takes_no_rows_from_between_its_own` in `crates/database/tests/database/damaged_tables.rs`.
The case `larger_table_takes_the_files_between_its_own` shows what is left, and is expected to fail.

**Cost.** Up to 128 keys in the manifest for each small table, and a comparison for each row that is written to a table. Not
measured.
