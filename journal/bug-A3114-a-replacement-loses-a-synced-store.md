# A3114. A replacement of a mount loses another node's synced store

State: mended

**Found by.** A tester (a model), who replaced a mount again and again beside two nodes' stores to one file.

**How it showed.** One node set a flag and called `msync`. Only then did the other clear it and call `msync`. The flag stayed set, in 8 rounds of 216, if the first node's mount was replaced just then.

**Cause.** A commit may pass a page that another node is writing back, and its author's sync then waits for that page to go. The author forgot those pages with its process, and at every new connection. So the sync returned, and the other node's store met its old page and looked like none.

**Mend.** The rank knows who has passed each open recall, and names those again before each welcome. A client keeps what it knew until that welcome, and a new process lets no sync or `close` of a written file end before it. So the predecessor saves nothing, and may be of 0.3.0. No message has changed.

**Test.** `a_sync_after_a_replacement_waits_for_another_nodes_old_page`, which failed before. In the simulator, `a_sync_waits_for_a_passed_page_through_a_new_connection` and `a_sync_waits_for_a_passed_page_through_a_new_process`.

**Cost.** If a rank is down as a mount is replaced, closing one of its files that is open for writing waits for it, and so does `syncfs`.

**What is left.** A successor of the rank knows of no recall. That is among the ways of [B24](../docs/known-limits.md).
