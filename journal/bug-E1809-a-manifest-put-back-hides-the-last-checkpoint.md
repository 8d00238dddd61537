# E1809. A manifest that is put back hides what its holder had saved

State: mended

**Found by** a tester (a model), on real processes.

**How it showed.** A holder lost its manifest and its segment, and left its memory under a spare. The manifest was then put back, as `status` advises. A repair gave up 17 pieces that the spare had.

**Cause.** The mend of [E1229](bug-E1229-a-manifest-and-a-segment-lost-at-once.md) gives that spare the lost manifest's version, and a repair preferred only a higher one. A first version had raised it, but the journal then knew of that version, and the simulator showed that the true manifest was refused.

**Mend.** At equal versions the later checkpoint counts, unless a successor has served since.

**Cost.** None.

**Test.** `a_manifest_that_is_put_back_does_not_hide_the_holders_last_checkpoint`.
