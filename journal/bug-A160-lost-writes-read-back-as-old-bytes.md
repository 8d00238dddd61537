# A160. Writes that an eviction has lost are read back as the old bytes, with no error

State: mended

**Now.** A client that has lost something stops ([journal 160](160-a-client-that-has-lost-something-stops.md)), and its mount drops the pages of open files, which nobody can then fill again. All the cases pass. `mapping_shows_no_page_once_its_mount_has_stopped` and `library_stops_and_works_again_on_a_new_connection` are new. What follows is how it was mended before that.

**How it showed.** A job wrote 8 MiB to a scratch file and kept it open, and its mount was evicted. The job then read the file by the same descriptor, and found it empty. It wrote a result from that, and the result's `fsync` succeeded.
A file that is rewritten in place gives its old bytes. Only a later `write`, `close` or `fsync` of the descriptor fails, and many programs never look at the `close` of a scratch file. It was so at `8c7dbf9` too.

The loss is allowed, but the answer is not: a client is promised that it sees its own writes, and the mount knew of the loss when it answered. [B40](bug-B40-a-refused-write-vanishes-before-its-error.md) mended the same for a full store.

**Cause.** Reads do not ask whether their descriptor has lost bytes.

**Mend.** Once a descriptor has lost writes with EIO, each of its reads gives EIO, as its writes do (`is_unreadable` in `client/src/contents`). That is for good, since nothing says which of its copies has heard.
The mount also fails the kernel's question for that descriptor's size, which comes before a cached read at the end of the file and before a seek to the end.

If its job opens the file to read, reads it by another descriptor or calls `stat` before the writer has had an error, the writes count as a lost change, and those calls fail as in [A161](bug-A161-a-job-reads-a-closed-file-without-its-writes.md) (`check_own_writes` in `mount/src/ops/contents.rs`).
At first they failed with no such record, which brought [A115](bug-A115-a-refused-stat-makes-a-script-empty-a-file.md).
The C library refuses that file's reads, `fstat`s and seeks to the end until the writer is closed.

**What is left.** Pages that another job has put into the cache since reach a mapping, or a program whose reads go through the cache, with no request.
`lost_writes_are_read_back_from_another_jobs_pages` is expected to fail.

**Test.** The cases of A160. In `lost_writes_are_read_back_through_the_cache` another job now makes the `stat` that tells the kernel the size, since the job's own is refused. Its verdict is the same.
The simulator's judge let no read fail for an eviction, which left only this wrong answer. It now excuses EIO for a read whose own opening has changed the file and has met a fault,
and demands that every later write, flush and `fsync` of that opening fails too.

**Cost.** Such a descriptor cannot read even the sound parts of its file, and a fault in its mapping gives SIGBUS: close the file and open it again. A lost `ftruncate` does that to all the file's descriptors on that mount that are open for writing, since it is not known which was used.

**Review.** The one who found it staged it again after the mend. The scratch file's read now fails, so no result is written, and so it does for a file with no name. `pread`, `sendfile`, `splice`, a seek to the end, a copy of the descriptor and the C library all gave EIO. So did a descriptor whose writes had been committed, and were lost as early replies. One that had synced its writes went on reading.
A new opening by the same job still shows the old bytes while the writer is open, which is how a program hands a scratch file to a child by its name.
The simulator's new excuse, by reading, needs a change by that opening, or a truncation by its client, and a fault since the opening began. It is what the mend needs, and the read then binds the opening's later calls.

**Review.** A second reviewer found that a lost truncation failed other jobs' read-only descriptors: [A124](bug-A124-a-lost-truncation-fails-a-strangers-reads.md). Beside A161 on a real mount, the writing descriptor failed for good, and the job's read-only one only for a while.
An error after an eviction is promised to be possible, so the simulator's excuse allows nothing that is forbidden. But any change by the opening sufficed, even one that had been refused or was long safe. It must now have been at risk ([A123](bug-A123-the-judge-of-contents-knows-no-refused-read.md)).

**Review.** Of `stat` and second descriptors. The two new cases failed on the old program and passed on the new. The changed case of the cache keeps its verdict, and passes on both.
The case of another opening's pages keeps its verdict too, but that opening is now refused, so only the case that is expected to fail still fills the cache. A refused `stat` made a script empty a safe file: [A115](bug-A115-a-refused-stat-makes-a-script-empty-a-file.md).
