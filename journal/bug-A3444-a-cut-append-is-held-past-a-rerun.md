# A3444. A long append that a full store holds can land after a rerun's

State: open

**Found by** the model that mended B3058, by reading.

**How it showed.** It has not been shown. An append that the kernel has cut into parts, and that is not synchronous, is held if the store refuses it. It can then follow a rerun's appends, and a truncation into it gives ENOSPC.

**Cause.** Its first part has been answered, so it cannot be refused. Waiting for room in its place was tried, and hung `rm` and `ls` on that node behind the kernel's lock on the file.

**A mend to try.** Drop it if its writer has gone and another node has appended first, as for any other killed job's append. Let a truncation cut it.

**Test.** None.
