# A3052. A killed sibling makes a living process lose a synced append

State: mended

**Found by.** A tester (a model), 11 times in a record of calls under faults, and then 8 times of 8 by a script.

**How it showed.** A process appended to a log that another node had just emptied, while the rank was slow. Another process with the same descriptor was killed. The first one's `write`, `fsync` and `close` succeeded, and its line was nowhere.

**Cause.** An append's piece named no process, and that matched any. So the sibling's death made it a late write, with a version from before the truncation, and the rank dropped it as truncated away.

**Mend.** Each piece names its process ([journal 661](661-every-byte-has-its-own-writer.md)). An append that has not returned is never made late: its own call makes it conditional if its caller is killed.

**Test.** `a_killed_sibling_costs_a_living_process_no_append` fails on 0.3.0.

**Cost.** None.
