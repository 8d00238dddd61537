# G3318. Holders that run out of memory get an innocent job's requests refused

State: mended

**Found by** a tester, which is a model, at `425f5d2b`.

**How it showed.** Under `prlimit --data`, a job got EIO, and went on getting it once there was memory again.

**Cause.** A failed allocation aborts as a panic does, so the running task was reported as the cause of a crash. Two such reports set it aside.

**Mend.** The allocator notes that an allocation below 64 MiB has failed, and the abort then accuses no task.

**Test.** `holders_that_run_out_of_memory_accuse_no_request`. On `425f5d2b` it failed in 4 runs of 4, with 2 to 5 of 8 holders accusing a task. Its first form looked only for EIO, and passed there.
