# D580. A drain does not end in time

State: mended

**How it showed.** In one of 87,000 new seeds, a drain had not ended after the audit's two minutes. The rank had a chain of 280 directories, tiny limits and a slow store.

**Cause.** It was slow, and not stuck. A drain ordered the move of every directory at once. Each move first casts the shadows of all directories above it, so the moves of one chain kept undoing each other: 25,031 of 26,000 transactions were aborted.

**Mend.** A drain orders only the moves of directories whose parent is elsewhere. Each move orders those of its children, as after a pin. In that seed 6 of 597 transactions are now aborted, and the drain ends at 102 s of the run. It was still going at 151.

**Cost.** On a quick store, where the moves did not collide so, the same chain takes 9.9 simulated seconds in place of 6.3.

**Test.** `the_drain_of_a_runaway_tree_ends_in_time` runs that seed, and fails without the mend.
