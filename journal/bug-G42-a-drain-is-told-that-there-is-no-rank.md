# G42. `rankfs rank drain` says that there is no such rank, while the monitors restart

State: mended

**How it showed.** Every daemon restarted during a drain. The command ended with that error, and the drain went on.

**Found by.** A tester, on real processes.

**Cause.** A monitor that has yet to read the map reports no ranks. The commands that wait for a rank took that for an answer.

**Mend.** They go on waiting.

**Test.** The case `drain_is_told_that_its_rank_does_not_exist`, which failed without the mend.

**Cost.** None.

**Review.** Its case fails on the old program and passes. The waits of the other commands were only read.
