# E3319. The health check revives a job that was cancelled after it had listed them

State: mended

**Found by** a tester, which is a model, at `425f5d2b`.

**How it showed.** While it waited for `sacct` about one job, a second was cancelled. It then requeued that one, which ran again.

**Cause.** It listed the jobs once, and `scontrol requeue` revives a job that has ended.

**Mend.** It reads each job's state when that one's turn comes. Slurm has no conditional requeue, so the instant between two of its commands remains. A job that was being requeued already is still left held, which loses nothing.

**Test.** `a_job_that_is_cancelled_after_the_check_has_listed_it_stays_cancelled`. It fails with the old script.
