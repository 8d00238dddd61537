# A124. A lost truncation fails another job's reads for good

State: mended

**Now.** Reversed on purpose. A client that has lost something stops ([journal 160](160-a-client-that-has-lost-something-stops.md)), which fails strangers too, and for good. The case now demands that, and that nothing is shown or changed in silence. What follows is how it was mended before that.

**How it showed.** It came with the mend of [A160](bug-A160-lost-writes-read-back-as-old-bytes.md). One job had a file open only to read. Another on its mount ran `: > table`, and an eviction lost that. The reader's `cat` gave EIO, though it had changed nothing.

**Cause.** It is not known through which descriptor a file is truncated, so all count as its writers, and a writer that has lost something cannot read.

**Mend.** A descriptor that is not open for writing never becomes unreadable (`report_loss` in `client/src/contents/commits.rs`). The truncating job's own are still refused until it has been told ([A161](bug-A161-a-job-reads-a-closed-file-without-its-writes.md)).

**Test.** The case of A124, which failed before.

**Cost.** None. Another job's descriptor that is open for writing too still fails, as its writes did before.
