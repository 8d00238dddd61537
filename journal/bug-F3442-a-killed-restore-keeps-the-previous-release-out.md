# F3442. A killed restore keeps the previous release's daemons out

State: open

**Found by** a tester, which is a model, in the mend of [F3151](bug-F3151-a-restore-erases-a-cluster-that-was-started.md), which causes it.

**How it showed.** This release's restore was killed before it had erased anything. The daemons of 0.3.0 then called the pool's label foreign or damaged, though the old file system was whole. That matters only while an upgrade is unfinished.

**Cause,** by reading. A restore takes its turn by adding words to the label (`store/src/label.rs`), which 0.3.0 does not know. That also fences the old daemons. A daemon of this release ends such a restore as it starts, which should let the old ones in again. That was not run.

**A mend to try.** Have the restore say how to get out, or put the turn where the old daemons ignore it while the level is still theirs. It was found too late to be built.

**Test.** None. It needs the previous release's program, which the cases of CI do not have.
