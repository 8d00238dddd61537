# I21. The suite's short runs of chaos can fail by doing too little

State: mended

**How it showed.** Each demands that some of every kind of work was done, or that a planted breach was met, within a few seconds. On two cores of an overloaded machine, 8 of 66 runs like the test of sealed trees made no change to a tree, which failed that test though every promise was kept. On a starved machine, 4 of 6 runs missed a breach that 8 of 8 had met before.

**Cause.** They waited for a time, and not for a condition.

**Mend.** A run that did too little is followed by one that is twice as long, up to 16 times the first length. The first run is as it was, and a broken promise in any of them fails the test. A run may miss a planted breach only if it made fewer calls, locks or faults than its test names, and the last may not miss it at all.
Each client also takes at least one turn at each of its jobs, however late it starts.

**Test.** Those in `crates/rankfs/tests/cluster/chaos.rs` that are not ignored.

**Cost.** None.
