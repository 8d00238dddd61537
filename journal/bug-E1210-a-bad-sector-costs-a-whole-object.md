# E1210. For one bad sector, a repair throws away a whole table or segment

State: mended

**Found by** a tester (a model), with `tools/repair-drops-a-whole-table-for-a-bad-sector.py` and `tools/repair-drops-a-whole-segment-for-a-bad-sector.py`.

**How it showed.** 16 KiB of a table of 879 KiB gave EIO. `repair --yes` removed 11,229 files that could still be read, and kept no copy of the table. As much of a journal cost all its 300 synced files.

**Cause.** Objects were loaded whole, and one that failed counted as empty. The tests had only garbled bytes.

**Mend.** An object that fails is read in pieces, down to the byte, and that is what is salvaged and set aside ([360](360-reading-round-damage.md)). The scripts now lose 0 readable files, and 6 of 300. On the local store a bad first sector no longer costs the rest of its file either.

**Test.** `all_is_kept_or_told_of_a_table_stopped`, `all_is_kept_or_told_of_a_journal_stopped`, and `only_the_bytes_that_fail_are_lost`.

**Cost.** A damaged object takes many small reads in place of one. Sound ones cost nothing more. Not timed.
