# F17. A restore and `check` take a block that has lost its end for whole

State: mended

**How it showed.** By reading: a block's object ends with its index, without which none of it can be read. Both looked only for the
last byte of the contents, which lies before that.

**Cause.** They went by the block's size, and not by the object's.

**Mend.** They look for the object's last byte.

**Test.** `a_backup_whose_block_has_lost_its_last_bytes_is_refused` in `crates/rankfs/tests/cluster/mount/backups.rs`.

**Cost.** None.

**Review.** Blocks are now judged by their whole length, but packs were not: [F20](bug-F20-restore-takes-a-cut-pack-for-whole.md). By reading, a restore still looks at no other byte of any contents, so a flipped one shows only to `check` afterwards.
