# D16. One job's stuck changes stop its user's other jobs

State: partly mended. The rest has a proof

**How it showed.** [Journal 130](130-why-bystanders-waited.md) admitted it. With 768 of a user's changes waiting at one rank for another that was down, that user's further changes there were not sent.

**Cause.** A session's places for open requests were shared among users, and no further.

**Mend.** A user's places are shared among its jobs by the same rule, for queries too. A job alone gets 709, and leaves 59. The last 32 are only for jobs that have none, one each.

What is left: some 35 jobs still use up their user's places if the first of them have hundreds of changes stuck, and so does one program that uses the library.

**Why some bound must remain.** A change that has been sent keeps its place until its rank has answered, since it may yet be made. A rank keeps each open request, and its memory is finite, so a session has some number N of places. A client cannot tell beforehand which changes will wait for the dead rank, since only their own rank knows what they touch.
So N jobs with one such change each leave no place, however the places are shared. Other shares only trade the number of jobs against the changes that one job can have open.

**Test.** `changes::a_job_whose_changes_are_stuck_leaves_places_for_its_users_other_jobs` and `many_jobs_whose_changes_are_stuck_leave_places_for_one_more` in `crates/client/tests/machine/changes.rs`. `any_number_of_jobs_whose_changes_are_stuck_leave_places_for_one_more` is expected to fail.

**Cost.** While a job is at its limit, each attempt to send looks through its user's waiting requests. Not measured.

**Review.** From reading only. A job that has no place can always have one while its user has any left, so none is starved by the new rule. Once others have left 42 places or fewer free, each job gets just one at a time.

**Review.** On real processes, a job had 900 removals waiting for a hung rank. Another job of its user made and synced a directory on the same rank in 0.1 s, and all 900 ended once the rank was back.
