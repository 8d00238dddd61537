# A161. A job reads a file that it has closed without the writes that an eviction lost, and gets no error

State: open

**How it showed.** Right at an eviction, `git commit` read back an empty message from the file that it had just written. That run was not traced, but the same can be staged: after `echo two >> list` and an eviction that loses it, the job's `cat list` gives the old lines and succeeds. It was so at `8c7dbf9` too.

What was closed and not synced may be lost with an eviction, and the loss is reported as promised: the job's next changes and its next `fsync` fail. So it cannot store the wrong answer on that mount unawares.
But it can send it elsewhere, or end with success, and it was promised that it sees its own writes.

**Cause.** A loss refuses changes and fails syncs ([A7](bug-A7-second-half-of-a-lost-sequence.md)), and never an `open` or a read.

**Test.** The case `job_reads_a_closed_file_without_its_lost_writes`, which is expected to fail.
