# A115. A refused `stat` makes a script empty a safe file

State: mended

**Now.** A client that has lost something stops ([journal 160](160-a-client-that-has-lost-something-stops.md)), so a script whose look has failed can change nothing there, however late and from whatever process group. All six cases pass, and so does `script_cannot_empty_a_safe_file_however_late_it_acts_on_a_failed_look`. A script that acts on another node for an EIO that it got on this one is beyond any file system. What follows is how it was mended before that.

**How it showed.** A job's program added to a table and kept it open, and an eviction lost that. Its script then ran `[ -f table ] || echo header > table`, which destroyed 1,000 safe rows and exited 0.

**Found by.** A tester who attacked the second mend of [A160](bug-A160-lost-writes-read-back-as-old-bytes.md), on real processes.

**Cause.** That mend refused the job's `stat` and reads of the file, and none of its changes. Scripts take any error for "missing".

**Mend.** The first such look makes the writes a lost change of the job. Its looks then fail only while its changes do, so the truncation gets EIO too (`check_own_writes` in `mount/src/ops/contents.rs`).
The C library refuses a `stat` by path on the same terms.
A tester of that mend then emptied the file under `timeout`, which is another job. So for 5 s after a refused look, the user's other jobs on that mount may not empty, replace or remove that file either. Another tester showed that `ftruncate` had been left out of that.

**What is left.** A script that takes EIO for "missing" still destroys the file if it acts on that over 5 s later, or on another node, or after its job has been told by a failed sync. The mend of A160 is kept all the same: without it the job reads the file without its own writes, and hears of no error at all.

**Test.** Five cases of A115, which failed without the mend. The sixth acts after 7 s, and is expected to fail. The library's case of A160 now calls `fstat` where it called `stat`.

**Cost.** Such a look brings on all the refusals of [A7](bug-A7-second-half-of-a-lost-sequence.md) for that job, and those 5 s for its user's others.

**Review.** Both cases failed just before the mend, and passed with it, as did the script that first showed the defect. The rows also stayed when an earlier look had been followed by a failed sync, or by a refused append.
They were still destroyed when the look was the job's own and the truncation ran under `timeout`, which makes it another job's. The library's case no longer tests a `stat` by path, so it covers less than it did.

**Review.** Of the 5 s of refusals, on real processes: under `timeout`, `cp`, `install` and `ln -sf` were refused. `sort -o` and `truncate` destroyed the rows until truncations were refused too, and now they stay. By reading, a plain overwrite or a punched hole is not refused.
On the program from before A160 was mended the look succeeds and the rows stay, also in the case that is expected to fail. So what is left here came with that mend.
