# B252. A program can be started while another node has it open for writing

State: open

**How it showed.** By reading the mend of [B251](bug-B251-a-running-program-is-overwritten.md). A local disk refuses such a start with ETXTBSY. Here it succeeds, and the writer's later bytes reach the job.

**Cause.** A writer asks only as it opens the file, and no rank knows who has a file open for writing. The rank also knows of no run
- by a node that has been silent for 45 s, or has not reached the rank's new holder yet,
- of a file that has moved to a rank which the job's node does not use,
- of a file that has lost its execute bits since, or beyond a node's first 1,024 programs.

**Mend.** None. Refusing the commit would lose bytes that `write` had accepted, and refusing the start takes a query for each. Install a program under a new name and rename it, as `rsync` does.

**Test.** The case of B252, which is expected to fail.

**Cost.** None.
