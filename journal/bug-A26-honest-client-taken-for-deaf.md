# A26. A stalled journal gets an honest client taken for deaf

State: mended

**How it showed.** The journal stalled for a minute. A live client lost a file that it had open with no name.

**Cause.** The question waited in the connection's line, behind an early reply, while the client's renewals were counted against it. After 45 s the purge went on without it.

**Mend.** A question overtakes whatever waits, and needs neither the lease nor the welcome. And no purge goes on without a living session any more: see [H5](bug-H5-one-session-stops-purges.md).

**Test.** `censuses::a_question_does_not_wait_behind_an_answer_that_waits_for_the_store` among the rank's tests, and the case.

**Cost.** None known.

**Review.** The case passed. The time that a session is allowed was too short for other honest clients: see [A50](bug-A50-slow-client-is-evicted-by-a-census.md).
