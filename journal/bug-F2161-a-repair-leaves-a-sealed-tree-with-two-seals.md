# F2161. A repair that remakes a sealed tree's top leaves parts of the tree unreadable

State: mended

**Found by** the simulator, in 6 of 300 seeds, once the audit looked for missing marks ([E2151](bug-E2151-check-misses-a-sealed-trees-lost-mark.md)). The 200 seeds that had been run before that change landed were too few. Before it, 7 of 1,500 other seeds had failed for a second repair that changed marks, and they pass now too. It was not staged on real processes.

**How it showed.** A rank lost the inode and the mark of a published top. The repair made the top anew from a shadow, and gave it the mark of an earlier attempt to seal it. Directories on a sound rank kept the real one, so the tree would not have shown them.

**Cause.** Whether an inode lies in a sealed tree was judged by the directories' own inodes alone. With the top's lost, nothing seemed sealed, and only marks that were missing altogether were made.

**Mend.** A directory whose inode is lost has its place by a shadow, or else by its name, as it will in the mended tree (`namespace/src/mend/survey.rs`). So all that lies below the top gets the same mark.

**Cost.** One more entry in a repair's memory for each directory.

**Test.** `a_sealed_tree_gets_its_marks_though_only_a_shadow_is_left_of_its_top`, and the end of every simulated run. Seeds 50000104 and 50000170 of `--jobs sealing` failed without the mend.
