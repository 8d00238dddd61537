# A50. A census evicts an honest client that is only slow

State: mended

**How it showed.** In the rank's tests, after the mend of [H5](bug-H5-one-session-stops-purges.md). A client that renewed on time and answered each question within 30 s was evicted after 54 s.
So was one that was still making requests while a question was on its way, and one whose connections kept breaking just after the hello.

**Cause.** A session had 45 s for a whole census, and 2 s more for each answer. A large removal makes up to 256 questions, and a rank that is behind with its messages makes every client slow at once. Time between connections counted too.

**Mend.** No census evicts anybody any more: see [H5](bug-H5-one-session-stops-purges.md). The time after which a confined client is passed over is counted for each question alone.
In a census of writers the client chooses how many answers it gives, so only one that is full of further files which it could write begins the count again.

**Test.** Among the rank's tests, `censuses::a_client_that_answers_each_question_slowly_is_not_evicted`, `a_client_whose_connections_break_before_the_question_arrives_is_not_evicted` and `a_confined_client_that_is_at_work_and_never_renews_has_ten_minutes_for_a_question`.
The rule for writers has no test of its own.

**Cost.** A hostile session can take ten minutes over each 4,096 deleted files, where it had about twenty for a million.

**Review.** The first mend only gave more time, so a client that heard nothing for 45 s was still evicted. That is what led to the present one.
