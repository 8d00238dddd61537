# A30. Later appends land after a lost one

State: mended

**How it showed.** A full store refused an append, and smaller ones that had been accepted after it still landed. The log had a gap.

**Cause.** Only the piece that failed left the backlog.

**Mend.** A loss takes with it all that the client has accepted for that file since, be it a failed upload, a refused commit, or an early reply that is taken back. Each of those writers is told.

**Test.** `a_lost_append_takes_the_later_ones_with_it` in the simulator, and the case `later_appends_land_after_a_lost_one`. An `O_APPEND` write now waits for its commit, so the case goes to the end by `lseek`.

**Cost.** Another job's writes to the same file on the same mount may be lost, with an error, where they would have landed.
