# B1039. Berkeley DB waits for minutes before it is refused

State: mended

**How it showed.** On a second node it got its EBUSY after 212 s.

**Found by.** A tester of the mends, which is a model, on real processes.

**Cause.** It came with B250's rule for Berkeley DB. The library repeats an opening that gives EBUSY a hundred times, and each refusal takes 2 s.

**Mend.** The refusal is ETXTBSY, which the library passes on at once. Remembering who had just been refused would have needed a table, to the same end.

**Cost.** None.

**Test.** `berkeley_db_itself_is_refused_within_a_minute` waited before, and now takes 4 s.
