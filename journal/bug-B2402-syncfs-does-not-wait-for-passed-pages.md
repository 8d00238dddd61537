# B2402. `syncfs` does not wait for the pages that it has passed

State: mended

**How it showed.** A tester, which is a model, wrote a byte and called `syncfs`, while two other nodes kept storing to its page. One of them then loaded the old byte, 4 times in 476.

**Cause.** Of the calls that sync, [477](477-a-recall-names-ranges.md) made only `fsync` and `close` wait.

**Mend.** A sync of the whole client waits for all such pages. The C library's `close` had the same gap, by reading, and waits too.

**Test.** Its case in `cases/mappings/recalls.py` missed 24 and 38 of 60 before.
