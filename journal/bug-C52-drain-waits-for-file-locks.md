# C52. A drain waits for file locks for ever

State: mended

**How it showed.** A job kept an `flock` that it had taken on rank 1. `rankfs rank drain 1` moved everything, and then waited for as long as the job ran.

**Cause.** A lock moves with its file, but ends with the session that took it. So the client kept that session, and the rank could not retire.

**Mend.** When the rank asks it to leave, a mount or the C library takes each such lock again, through its session with the file's new rank. That replaces the lock in one step, so it is never free. The request names the old lock, so one that was lost is still reported.

**Test.** `a_drain_ends_while_a_job_keeps_its_lock`.

**Cost.** One change for each lock, and a timer each second in a client that has ever locked a file. A client that is cut off still holds the drain up until it is evicted.

**Review.** Ninety locks of both families were moved by a drain in eight runs, with one of the two ranks killed at four moments, while another mount kept trying for them. It got none, the holder's writes and unlocks succeeded, and afterwards all were free.
