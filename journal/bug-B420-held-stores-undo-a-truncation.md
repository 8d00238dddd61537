# B420. Held stores undo another node's truncation

State: mended

**How it showed.** 3 MiB of stores were held for a full store, and another node emptied the file. Once there was room, it had 3 MiB again.

**Cause.** Stores were cut to the file's size when they were written back, which can be long before their commit.

**Mend.** They are cut again before each commit. The rank refuses one that a truncation has overtaken, so that size is never an old one.

**Test.** `held_stores_do_not_undo_another_nodes_truncation`.
