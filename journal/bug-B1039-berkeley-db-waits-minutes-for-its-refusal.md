# B1039. Berkeley DB waits for minutes before it is refused

State: open

**How it showed.** On a second node it got its EBUSY after 212 s.

**Found by.** A tester of the mends, which is a model, on real processes.

**Cause.** It came with B250's rule for Berkeley DB. The library seems to repeat a refused opening a hundred times, and each refusal takes 2 s.

**To try.** Refuse at once an opener that has just been refused.

**Test.** The case of B1039 is run by hand, and is expected to fail.
