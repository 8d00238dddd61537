# E2151. `check` passes a sealed tree that has lost its marks

State: mended

**Found by** a tester (a model), as a part of [F1209](bug-F1209-a-gap-in-a-seal-hides-the-tree.md).

**How it showed.** The release's `repair` had left a sealed tree without some marks, so it listed as empty. `check` found no problem.

**Cause.** The audit judges each inode by the facts about it, and none says that a directory above it is sealed.

**Mend.** The first reading of the rows, which `check` makes anyway, gathers the marked directories, and keeps those under a published top (`namespace/src/audit/seals.rs`). Whatever one of them names must have that seal's complete mark.
Counting each directory's marked names needs no such set, but takes memory for each pair of a directory and a seal. Environments that share files by hard links have very many.

**Cost.** `check` keeps an entry in memory for each sealed directory, and decodes each inode once more. Not timed.

**Test.** `a_sealed_tree_that_lacks_a_mark` in the audit's tests, which the simulator's runs share. By hand, on a tree that the release's `repair` had left so, `check` found no problem before the mend, 48 with it, and none after another repair.
