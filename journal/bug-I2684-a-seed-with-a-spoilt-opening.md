# I2684. A seed in which a stale error spoils an opening

State: mended

**How it showed.** Seeds 700028 and 900027 of the simulator's `contents` ended with "a stale error has spoilt an opening". The judge was wrong, and the client right.

**Cause.** Two jobs of one node had written to a file, and an upload failed. The first job's `fsync` gave EIO, but the bytes stayed held for the second, and could still have landed. They were lost 0.8 s later, when that one was told too.
The first job's next `fsync` of the file, 55 s later and by a new descriptor, reported that loss, as [the guide](../docs/faults.md) says. The judge took the first EIO for the report, and so the second for a stale one.

**Mend.** The record now has the moments at which a client gives bytes up. An `fsync` has told of a loss only if it failed after that. Those moments excuse nothing by themselves: a loss still needs a fault, while the write was not yet safe.
A job that is told twice after one loss still breaks the promise.

**Test.** `a_job_that_was_told_of_held_bytes_is_told_once_more_when_they_are_lost` stages it, and has the judge allow just the one report.
