# A2782. A repair ignores every pack of an incomplete backup

State: mended

**Found by.** A tester, which was a model, from the code and then on real processes. No release had it.

**How it showed.** A backup failed for one lost block, and had all the rest. The pool then lost a pack, and `repair --backup` removed that pack's files. A pool that is losing objects is just where both happen.

**Cause.** Such a backup may have copied a pack that was damaged already, and its index says only how many objects are lost. So none of its packs was used.

**Mend.** The repair reads that backup's tables, once, and opens their entries in its packs.

**Test.** The case of A2782.
