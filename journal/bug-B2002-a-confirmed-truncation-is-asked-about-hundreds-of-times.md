# B2002. A confirmed truncation is asked about hundreds of times beside another node's

State: mended

**Found by.** A maintainer, a model, by reading how [A1103](bug-A1103-a-killed-library-programs-change-lands-late.md)'s mend meets [the recall of sizes](200-a-truncation-locks-the-file-on-every-node.md). That mend brought it.

**How it showed.** With no fault, in the simulator, a library's truncation took 605 questions and a third of a second while a mount's waited behind it. Nothing was wrong. A mount's own truncation went on to its second answer, which is what is left of A1103.

**Cause.** A truncation gave up its turn before its question. After the answer the other node seemed not to have been recalled. Recalling it again made the answer void.

**Mend.** It keeps its turn while it waits for its answer (`rank/src/rank/commit.rs`). One that is refused now gives its turn up at once, where that used to lapse.

**Cost.** If its client dies just then, new readers of the file wait for the turn to lapse, which takes up to a second.

**Test.** `a_confirmed_truncation_keeps_its_turn_until_it_is_made`. On real processes, a library program and two mounts made about 300 truncations of one file in 10 s before, and 1,300 to 2,300 after, on a very busy machine.
