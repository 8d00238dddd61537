# A122. Tasks that share a file lose their writes to another task's lost lock

State: mended

**Now.** Reversed on purpose. A client that has lost something stops ([journal 160](160-a-client-that-has-lost-something-stops.md)), which fails strangers too, and for good. The case now demands that, and that nothing is shown or changed in silence. What follows is how it was mended before that.

**How it showed.** One task of a script lost its lock to an eviction, and stayed. Five seconds later two others, which had no lock, each wrote a byte to one file. Both bytes were lost, with EIO at `fsync`.

**Cause.** The mend of [A9](bug-A9-job-never-hears-that-its-lock-was-lost.md) for changes that are held up. A commit of several processes' writes has no lineage, and was taken to be by any holder in their process groups.

**Mend.** A file's backlog keeps the processes that are in its writers' lineages, and the commit is held against a lock only if the holder is among them (`client/src/machine/locks.rs`).
If a writer's lineage is unknown, or there are over 1,024 processes, it still counts as the holder's.

**Test.** `a_commit_of_several_processes_writes_fails_for_a_lost_lock_only_if_one_of_them_is_in_its_holders_job`, and the case `tasks_that_share_a_file_lose_writes_to_anothers_lost_lock`.

**Cost.** A small set for each file that is being written. Not measured.

**Review.** A reading of the change found no fault, and its case passed eight times of eight. No other attack was staged.
