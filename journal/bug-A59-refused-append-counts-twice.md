# A59. An append that a full store refuses counts twice in the file's size

State: mended

**How it showed.** In seed 20369 of the simulator's `contents`, two jobs appended 94 and 22 bytes. Their client then showed the file as 210 bytes longer.

**Cause.** Since the mend of [B40](bug-B40-a-refused-write-vanishes-before-its-error.md), refused appends stay in the size until their writer has heard. Each was put after those refused before it, even if it had been written first and was counted in their end already.

**Mend.** A refused append stays where it was shown (`client/src/contents/file.rs`).

**Test.** `the_seed_with_appends_refused_out_of_order_passes` in `sim/tests/sim/seeds.rs`.

**Cost.** None.
