# A3419. A killed job's write can land on its killed rerun's, if that had the file open

State: open

**Found by** the model that mended [A12](bug-A12-twice-killed-job-ends-with-its-first-attempt.md), by reading. The case is its first showing.

**How it showed.** A worker on one node had a file open. A job on another wrote it, and was killed while its node was cut off. The worker then wrote the same bytes, and met the same fate. If the first node was back first, the file ended with the first attempt's bytes. Promise 28 admits this gap, also for a rerun that only appends, and for bytes that a living job on the rerun's node had just written there.

**Cause,** by reading. Late writes are ordered by the version of the file that they saw. An opening raises that only before its first write, so an older opening has seen no more than the first job.

**A mend to try.** Raise the version again before a write that follows another client's `Begin`, of which a lease would have to tell. A trip for every write was rejected for its cost, on paper.

**Test.** `a_killed_rerun_that_had_the_file_open_ends_on_top` is expected to fail.
