# A115. A refused `stat` makes a script empty a safe file

State: mended

**How it showed.** A job's program added to a table and kept it open, and an eviction lost that. Its script then ran `[ -f table ] || echo header > table`, which destroyed 1,000 safe rows and exited 0.

**Found by.** A tester who attacked the second mend of [A160](bug-A160-lost-writes-read-back-as-old-bytes.md), on real processes.

**Cause.** That mend refused the job's `stat` and reads of the file, and none of its changes. Scripts take any error for "missing".

**Mend.** The first such look makes the writes a lost change of the job. Its looks then fail only while its changes do, so the truncation gets EIO too (`check_own_writes` in `mount/src/ops/contents.rs`).
The C library refuses a `stat` by path on the same terms. By reading: a job that has been told, by a failed sync or by 5 s of refusals, and still acts on a look from before, is not stopped.

**Test.** The two cases of A115, which failed without the mend. The library's case of A160 now calls `fstat` where it called `stat`.

**Cost.** Such a look brings on all the refusals of [A7](bug-A7-second-half-of-a-lost-sequence.md) for that job.

**Review.** Both cases failed just before the mend, and passed with it, as did the script that first showed the defect. The rows also stayed when an earlier look had been followed by a failed sync, or by a refused append.
They were still destroyed when the look was the job's own and the truncation ran under `timeout`, which makes it another job's. The library's case no longer tests a `stat` by path, so it covers less than it did.
