# E1211. One bad stripe costs hundreds of sound small files

State: mended

**Found by** a tester (a model), with `tools/repair-deletes-readable-files-beside-a-bad-stripe.py` and `tools/sound-files-give-eio-after-a-repair.py`.

**How it showed.** An erasure-coded pool had lost 8 KiB of a pack, with parts of four files. A repair removed 256. Afterwards 87 others gave EIO, though `check` was clean.

**Cause.** Entries are read together, and so are the pages around a miss. One error made the whole read empty.

**Mend.** Every read of a pack, and of a table's blocks, goes round damage ([360](360-reading-round-damage.md)). So a server, its scrub, `check` and `repair` all lose the same four files.

**Test.** `damage_costs_only_the_files_that_it_touches_and_ends_when_the_pack_is_restored`, and `all_is_kept_or_told_of_a_pack_stopped`, which fails on `938540b6`. Both run in CI. `cases/repair/rot.py` does the same by hand on an erasure-coded pool.

**Cost.** A damaged stripe takes many small reads. Sound ones cost nothing more. Not timed.
