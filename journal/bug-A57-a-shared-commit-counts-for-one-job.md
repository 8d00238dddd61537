# A57. A commit of two jobs' writes counts for only one

State: mended

**How it showed.** Two jobs on a mount wrote to one file, and the second closed it. Its sync of a directory on another rank then succeeded at once, with those bytes unsafe, although a sync covers all that its job has closed.

**Cause.** A commit has one caller, who is the first writer.

**Mend.** Each buffered write keeps its job, and a commit's early reply counts for all of them: for their syncs, for their later steps, and if it is lost.

**Test.** `a_commit_counts_for_every_job_whose_writes_it_has` in `client/tests/machine/contents.rs`. The simulator's judge of contents now allows those jobs to be told of the loss too.

**Cost.** A look through the unsafe changes at each commit; not measured.

**Review.** The commit itself still waited only for its first writer's earlier steps: that is [A62](bug-A62-shared-commit-skips-the-order.md).
