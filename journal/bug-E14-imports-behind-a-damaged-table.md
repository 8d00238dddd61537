# E14. Thirty imports behind a damaged table stop the rank

State: mended

**How it showed.** With a rank's newest table damaged, about thirty imports made every change wait for a compaction that never
came.

**Cause.** Only layers newer than the newest damaged one were merged, but an import puts its layer among those of its size. At 32
layers writers wait.

**Mend.** Each run of sound layers is merged by itself, two at a time if the rank is getting crowded. Each damaged table also
raises the limit by two, for its own layer and the run that it splits off.

**Test.** `layers_that_are_loaded_beneath_a_damaged_one_are_merged` in `crates/database/tests/database/damaged_tables.rs`.

**Cost.** None on a sound rank.
