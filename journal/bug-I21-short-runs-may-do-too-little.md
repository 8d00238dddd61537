# I21. The suite's short runs of chaos can fail by doing too little

State: mended

**How it showed.** Each demands that some of every kind of work was done, or that a planted breach was met, within a few seconds. On two cores of an overloaded machine, 8 of 66 runs like the test of sealed trees made no change to a tree, which failed that test though every promise was kept. On a starved machine, 4 of 6 runs missed a breach that 8 of 8 had met before.

**Cause.** They waited for a time, and not for a condition.

**Mend.** A run that did too little is followed by one that is twice as long, up to 16 times the first length. The first run is as it was, and a broken promise in any of them fails the test. A run may miss a planted breach only if it made fewer calls, locks or faults than its test names, and the last may not miss it at all.
Each client also takes at least one turn at each of its jobs, however late it starts.

**Test.** Those in `crates/rankfs/tests/cluster/chaos.rs` that are not ignored.

**Cost.** None.

**Review.** Somebody else found no way in which a broken promise leads to another run. But three things were less strict than before, and are now made so.
- A run in which no tree could be sealed, or no job wrote, read or locked, was simply followed by another, and no judge blames a seal for EBUSY. Every run must again have some of those: none of 306 runs on a busy machine had lacked one. Only what depends on the draws may take another run, which is faults, looks at trees and changes to them. The jobs on contents and trees were not sure of a turn, as the other workers were, and now are.
- `an_undurable_intent_is_noticed` excused a miss below 15 faults, and an ordinary run has 9 to 13. So its first failure was always run again. The limit is now 8.
- Each run had the whole allowance anew. It is now for all of a test's runs together.

The other allowances are below an ordinary run, but for that of two winners of a rename, which is a new test. On two busy cores, 5 of 12 runs of 1 s missed that breach, and none of 12 runs of 5 s. On one core, runs of 1 s with about 1,400 calls and 6 locks met the other two in 16 of 16 tries, with as few as 1 finding.
