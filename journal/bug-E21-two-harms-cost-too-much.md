# E21. An unreadable fence stops its rank, and an older manifest is blamed on another object

State: mended

**How it showed.** In the test of [every harm](bug-E20-check-misses-damage.md), a successor halted on a fence that could not be read,
though a fence holds nothing. And under an older manifest, the rank and the check said only to restore a ledger that had rightly been
deleted, of which nobody has a copy.

**Cause.** Only a missing fence was made anew. A manifest's age shows at the journal's end, which is read after its ledger.

**Mend.** An unreadable fence is replaced. When something that the manifest names is missing, the message names the manifest too.

**Test.** `crates/sim/tests/sim/every_harm.rs`, which failed on both.

**Cost.** None.

**Review.** With every daemon down, all eight fences, the bookmark and `map-copy` were emptied, flipped or deleted in the local store. The cluster came up, and `check` passed. Reading found [E33](bug-E33-a-late-successor-lowers-a-fence.md).
