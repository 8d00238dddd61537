# D15. A seal misses a writer that moves to an heir

State: mended

**How it showed.** It was found by reading, and then staged in the simulator.

**Cause.** Each rank takes its census in its own time. A writer could come to the heir after that one's, and leave the drained rank before the other's.

**Mend.** If a rank is being drained or has just retired, the sealer asks them all a second time.

**Test.** `sealing::a_writer_is_found_although_it_changes_ranks_between_their_censuses` in the simulator.

**Cost.** Such a seal takes about a second longer.

**Review.** The test's scene was run again with the sealer cut from the monitors before the drain was ordered, so that its map might be old, at two timings. The writer was found both times.
