# B2560. Each line of a job's log waits for its rank

State: open

**How it showed.** Slurm opens a job's output with `O_APPEND`. 20,000 lines took 18 s, about 60 times as long as through `>`.

**Cause.** The mend of [A45](bug-A45-killed-jobs-appends-land-late.md) committed every append before it returned.

**Mend.** The only writer of a file that it has made or emptied buffers its appends under a lease ([516](516-a-jobs-own-log.md)).

**Test.** `cases/contents/logs.py`. 3,000 lines take 6 requests, and took over 3,000.

**Cost.** 516 lists what changes for users.

**The mend was withdrawn.** It lost confirmed lines ([650](650-no-log-is-buffered.md)), so each line waits for its rank again. That costs time, and breaks no promise. `a_jobs_own_log_takes_no_request_for_each_line` is expected to fail.
