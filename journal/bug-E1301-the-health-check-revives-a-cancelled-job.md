# E1301. The health check brings a cancelled job back

State: open

**Found by.** A tester, which was a model, on real processes: `site/health-check-revives-a-cancelled-job.py`.

**How it showed.** A mount died, and a user cancelled a job before the next check. The epilog requeued it.

**Cause.** Until its epilog ends, Slurm shows a job as COMPLETING, however it ended.

**Mend.** A job that has failed by itself has a reason, such as `NonZeroExitCode`. One that has an exit code and no reason was cancelled, and is left alone, as is one that ran out of time.

**What is left.** A job that catches SIGTERM and exits with 0 is still requeued. Seven ways to end were compared under Slurm 22.05, by `squeue`'s fields and its filter on states, by `scontrol show job` and by the epilog's variables of exit codes. None tells that job from one that ended with 0 by itself, whose output may be lost and which must run again. Deciding after the epilog would let that one's dependants start.

**Test.** The cases of E1301 in `cases/health_check.py`. `a_cancelled_job_that_exits_with_0_stays_cancelled` is expected to fail.
