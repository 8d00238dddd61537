# A112. Two waits for locks that were given up wait for each other

State: open

**How it showed.** Two nodes each held a byte of one file. While the rank stalled, each asked for the other's, and gave up. Once the rank was back, their next calls to lock or unlock that file took 3 to 4.4 s, in ten tries of ten. Before the mend of [C110](bug-C110-a-wait-that-was-given-up-gets-another-refused.md) they took 10 ms. No answer was wrong.

**Cause.** The rank asks each holder before it refuses the other. Since that mend, each answers only when its own request has ended. The rank's limit of 3 s ends the circle.

**Why it is left.** The question does not say which lock is in the way. A node that answered at once because it holds another would bring C110 back, and a wrong refusal is worse than this wait. A mend would name the lock in the question.

**Test.** The case `waits_that_were_given_up_wait_for_each_other`, which is expected to fail. It did in three runs of four.
