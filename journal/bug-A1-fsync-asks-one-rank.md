# A1. `fsync` waits for one rank, often not the file's

State: mended

**How it showed.** `fsync` succeeded over changes that a crash then took: after a migration, a drain, or through a second hard link. A git repository whose objects were on another rank was left corrupt.

**Cause.** A sync waited only for the rank that its handle named. That may be old, and a program's earlier changes may be anywhere.

**Mend.** A sync now covers the early replies that touched its inode at any rank, those of its caller's **job** at any rank, and all those of the inode's present rank (`client/src/machine/syncs.rs`).
A job is one user's processes in one process group, which is how shells and schedulers start them, or one client of the C library. So a script's `sync` covers its earlier `mv`,
and a job that never used a dead rank does not wait for it.

**Test.** `client/tests/machine/syncs.rs`, and the cases of A1. The simulator holds every successful sync to all that it covers, and `breaches::one_rank_sync` shows that it notices the old behaviour.
A removal or a rename that names its file counts as that file's there too. The judge of contents knows at which rank each loss was, and lets only the first sync there fail for a stranger's.

The simulator's runs of contents now also give files further names on other ranks, and take them away. `breaches::one_rank_sync`, `forgotten_writes` and `stale_census` put back the causes of A1, A2 and A25, and its judges still notice each.

**Cost.** One `getpgid` for each request of a mount; not measured. Tasks that one user starts in one process group count as one job, so one's sync may wait for a rank that only another has used.
The commands of an interactive shell are separate jobs.

**Tried and failed.** Rejected on paper: waiting for every rank, or for all of a user's changes, lets a dead rank stop jobs that never used it. Going by process leaves a script's `sync` blind.
The documents used to say that `fsync` waits for *everything* before it, which the code never did. No mend can make that true: if a stranger on the mount has an unsafe change at a dead rank, a sync would have to wait for it, and must not.
A sync now covers all that it did then, and more. `syncfs` covers everything.

**Review.** The original cases pass, and the tests in `client/tests/machine/syncs.rs` were seen to fail with the mend taken out. A job that waits in a directory's sync now holds up its neighbours: that is [A36](bug-A36-waiting-sync-holds-its-directory.md). A commit of two jobs' writes counted as the first one's only: that is [A57](bug-A57-a-shared-commit-counts-for-one-job.md).
Tasks of one process group waited for each other's dead rank: that is [A60](bug-A60-tasks-wait-for-each-others-rank.md). The judge of contents had come to excuse a file's every `fsync` for a loss at another rank, and now excuses only the first.
The old words, that `fsync` waits for everything before it, do conflict with the promise that other ranks keep serving. But the narrower ones leave a real gap: `fsync` does not save what another job has named, on another rank, even if this one has seen it. `sync -f` does.
