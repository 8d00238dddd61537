# G2580. A dead node costs a truncation's second twice

State: mended

**How it showed.** Once a commit took one trip, `a_dead_node_costs_one_second_for_all_its_files` took 2.09 s for four files.

**Found by.** That test, in the simulator.

**Cause.** A recall lapses after 1 s, and the node then counts as deaf. Later recalls pass a deaf node at once, but only when its cache lease has surely ended, which is 1.05 s after its last query.
The next change came between the two, sent a recall, and waited a whole second for that. Slower commits had usually carried it past those 50 ms.

**Mend.** An open recall of pages or of a size lapses at the first tick at which its node has gone deaf (`rank/src/coherence/pages.rs`, `pages/sizes.rs`). That is the rule which a new recall already had.
I first mended only the pages, and the test went on failing.

**Test.** The same, which fails without the mend of the sizes. Nothing stages the race for pages alone.

**Cost.** None.
