# F20. A restore takes a pack that has lost its end for whole

State: mended

**How it showed.** By reading the mend of [F17](bug-F17-restore-takes-a-cut-block-for-whole.md). A pack of which nine tenths were dead could lose nine tenths of its length, with
files that the backup needs, and the restore would go on to erase a sound cluster.

**Cause.** It looked for as many bytes as are alive in the pack, though those may lie anywhere.

**Mend.** It looks for the pack's last byte.

**Test.** `a_backup_needs_a_packs_whole_length_though_part_of_it_is_dead` in `crates/database/src/inspect/backup.rs`.

**Cost.** A pack that has lost only dead bytes now needs `--accept-lost-contents` too.

**Review.** By reading only. The length is the one recorded when the pack was written, and a backup's recount keeps it. Nothing was found.
