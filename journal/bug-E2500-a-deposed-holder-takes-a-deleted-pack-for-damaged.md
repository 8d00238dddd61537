# E2500. A deposed holder takes a deleted pack for damaged

State: mended

**Found by.** A run of CI's script, in which the database's random test drew a new case. That code was unchanged since `bec01b4e`.

**How it showed.** A holder was frozen and replaced. Its successor emptied a pack and deleted it. The old holder woke, read a row whose tail was there, and reported damage.
By reading, no client would hear of that, since such a holder has no lease. Its log would call a sound store damaged.

**Cause.** A read that finds a table missing first looks whether a successor has come. A read of a pack did not.

**Mend.** It does now, and the holder halts as fenced.

**Cost.** One look at the manifest for each read of a pack that is missing.

**Test.** That case is in `proptest-regressions/model.txt`, and failed before.
