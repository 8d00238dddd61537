# A112. Two waits for locks that were given up wait for each other

State: mended

**How it showed.** Two nodes each held a byte of one file. While the rank stalled, each asked for the other's, and gave up. Once the rank was back, their next calls to lock or unlock that file took 3 to 4.4 s, in ten tries of ten. Before the mend of [C110](bug-C110-a-wait-that-was-given-up-gets-another-refused.md) they took 10 ms. No answer was wrong.

**Cause.** The rank asks each holder before it refuses the other. Since that mend, each answers only when its own request has ended. The rank's limit of 3 s ends the circle.

**Mend.** A node that is asked while such a request is open tells the rank so (`LockGivenUp`). The rank then refuses that one request without asking anybody, which nobody hears. The node still answers only once its request has ended, so C110 stays mended.

**Test.** The case `waits_that_were_given_up_wait_for_each_other`, and `only_a_request_that_was_given_up_is_refused_without_the_holders_answer` among the rank's tests.

**Cost.** One new message.

**Review.** A reading of the change found no fault, and its case passed eight times of eight. No other attack was staged.
