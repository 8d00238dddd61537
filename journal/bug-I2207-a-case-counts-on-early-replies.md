# I2207. A13's case fails if a reply is not early

State: mended

**Found by.** A run of CI's script, after four runs had passed.

**How it showed.** With the journal stalled, the job's holes were not all answered within 20 s, so the case could not be staged.

**Cause.** It needs hundreds of early replies in a row, just after a handover, and no reply has to be early. Why one was not is not traced. A hole now takes a second trip ([A1103](bug-A1103-a-killed-library-programs-change-lands-late.md)), which may bear on it.

**Mend.** The case then lets the journal go on, demands that every hole is answered and kept, says so, and starts over with a new file, up to four times in all. Its load, limits and verdict are unchanged, and it still fails if it is never staged.

**Review.** A model that did not write it accepted this, and asked for that check and that line. The case would no longer fail if early replies had merely become unsure. The old message was also that of a refused hole, which still fails.

**Cost.** About half a minute for each further try.

**Test.** That case, `replayed_holes_are_refused_by_a_cold_successor`.
