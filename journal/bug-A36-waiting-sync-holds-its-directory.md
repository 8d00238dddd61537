# A36. A directory's `fsync` that waits for another rank holds up its neighbours

State: open

**How it showed.** Rank 1 stalled with a job's new directory in it, and that job synced a directory on rank 0. Another job on the same mount, which had never used rank 1, could not make a file in that directory until rank 1 was back.

**Cause.** Since the mend of [A1](bug-A1-fsync-asks-one-rank.md) a sync waits for all of its job's changes, and the kernel keeps the directory locked until a FUSE mount answers. Nothing is lost, and other mounts go on.

**Mend.** None. A mount cannot make the kernel let go, and to answer sooner would bring A1 back, which is worse. Meanwhile, kill the job that waits, or give jobs that use several ranks directories of their own to sync.

**Test.** `waiting_sync_of_a_directory_holds_up_its_neighbours`, in `cases/`, is expected to fail.

**Cost.** None.
