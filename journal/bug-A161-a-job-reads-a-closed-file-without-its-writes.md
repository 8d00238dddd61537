# A161. A job reads a file that it has closed without the writes that an eviction lost, and gets no error

State: mended

**Now.** A client that has lost something stops ([journal 160](160-a-client-that-has-lost-something-stops.md)), and fails every look-up, so no path leads anywhere. `job_enters_a_directory_whose_removal_was_lost` passes. The cases no longer expect a job's other files to stay readable. What follows is how it was mended before that.

**How it showed.** Right at an eviction, `git commit` read back an empty message from the file that it had just written. That run was not traced, but the same can be staged: after `echo two >> list` and an eviction that loses it, the job's `cat list` gives the old lines and succeeds. It was so at `8c7dbf9` too.

What was closed and not synced may be lost with an eviction, and the loss is reported as promised: the job's next changes and its next `fsync` fail. So it cannot store the wrong answer on that mount unawares.
But it can send it elsewhere, or end with success, and it was promised that it sees its own writes.

**Cause.** A loss refuses changes and fails syncs ([A7](bug-A7-second-half-of-a-lost-sequence.md)), and never an `open` or a read.

**Mend.** Until a job has been told of a loss, its reads of each file that the loss touched give EIO, and so does opening one to read (`check_read` in `client/src/machine/losses.rs`).
So does a `stat` of such a file, a listing of such a directory, and a look-up that finds nothing where the job had made a name (`check_absence`). Each directory has 128 bits for those names, so other missing names there can be refused too.
It has been told once a sync has failed, or 5 s after a change was refused. The refusals for one file also end 5 s after the first, and use up none of those for changes. Other jobs are never refused.

A directory's `stat` is refused only if the job had removed, moved or altered that directory itself.

**What is left.** A path still leads through a directory or symbolic link whose removal was lost, since a refused look-up would make the kernel detach what is mounted there. And a directory's times and counts are shown without the names that were lost.
Pages that are in the cache reach a descriptor from before the loss, as in [A160](bug-A160-lost-writes-read-back-as-old-bytes.md).
`job_enters_a_directory_whose_removal_was_lost` is expected to fail.

**Test.** The other seven cases of A161, and `reads_are_refused_only_to_the_job_that_has_yet_to_be_told`.
In those cases another job now keeps early replies going, which a busy machine could otherwise end before the change was made.

**Cost.** Such a job cannot read a file that has lost only a change of mode or name, either. A job that looks before each change can be refused for 5 s at each such file or directory, and then for 5 s more at the change. Each open, read, `stat` and failed look-up looks at one more record; not measured.

**Review.** One job lost writes and a link, while another on its mount had the same files open. The other read them all, by old descriptors and new. The loser was refused those two files and no other, and not 6 s later.
The simulator's judge did not know these refusals, and failed a seed: [A123](bug-A123-the-judge-of-contents-knows-no-refused-read.md).
The judges of `chaos` excuse any error until 10 s after an eviction's fault, by reading, and these refusals end no later than those of the job's changes.
Three runs of `chaos` with new seeds, jobs and 11 evictions in all gave no finding about an error.

**Review.** Of `stat`, listings and look-ups. Their three cases failed on the old program and passed on the new. Another job on the mount got no error from the same calls, before or after the loser had been refused.
A script that took the refused `stat` for a missing file could not empty it, and listed the directory 6 s later.
The two cases of a directory's attributes failed just before their mend, and passed with it. By reading, the steady cases are as strict as before: another job now keeps early replies going, so a listing may show its files too, but must still show the lost name or give EIO.
