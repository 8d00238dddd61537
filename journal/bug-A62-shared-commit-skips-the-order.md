# A62. An overwrite does not wait for its job's copy if another job wrote first

State: mended

**How it showed.** In a test of the client, one job had buffered a write to a file. Another made a copy at another rank, overwrote the file and closed it. The commit left at once, with the copy unsafe.

**Cause.** The mend of [A57](bug-A57-a-shared-commit-counts-for-one-job.md) gave a commit its other jobs only once it was answered, and that of [A7](bug-A7-second-half-of-a-lost-sequence.md) looked only at the first writer's.

**Mend.** A commit has all its jobs from the start, and waits for each one's earlier steps (`client/src/machine/sequences.rs`).

**Test.** `an_overwrite_waits_for_its_jobs_copy_whoever_else_has_written_to_its_commit` in `client/tests/machine/contents.rs`.

**Cost.** The first writer's `close` waits with it.

**Review.** Read for a commit that is refused and sent again, sent on to another rank, or made for several processes of one job: each keeps its jobs, and waits. The mend had let its test accept a commit that was sent twice, which it no longer does.
Someone else saw the test fail when only a commit's first job was looked at.
