# A36. A directory's `fsync` that waits for another rank holds up its neighbours

State: mended

**Last mend.** A sync or a removal that waits for its job's steps at a late rank has them deposited after 100 ms, and goes on: [journal 168](168-deposits.md). So it holds the directory's lock for that long and one write. The wait in `open` is gone, and all three cases pass. If no deposit can be stored, the job and its neighbours in that directory wait as before.

The rest of this entry is how it stood before that.

**How it showed.** Rank 1 stalled with a job's new directory in it, and that job synced a directory on rank 0. Another job on the same mount, which had never used rank 1, could not make a file in that directory until rank 1 was back.

**Cause.** Since the mend of [A1](bug-A1-fsync-asks-one-rank.md) a sync waits for all of its job's changes, and the kernel keeps the directory locked until a FUSE mount answers. Nothing is lost, and other mounts go on.
A removal or a rename that waits for its job's earlier steps, as it does since the mend of [A7](bug-A7-second-half-of-a-lost-sequence.md), holds the kernel's locks in the same way.

**Mend.** Nearly every program syncs a directory by opening it without `O_DIRECTORY`, calling `fsync` and closing it. The kernel holds no lock during the `open`, so the mount waits for the job's other ranks there (`mount/src/ops/directories.rs`).

**What was still open.** A sync through a descriptor that was opened earlier, or with `O_DIRECTORY`, and those removals. `fuse_dir_fsync` and `do_unlinkat` take the lock before they ask, and to answer sooner would bring A1 or A7 back, which is worse.
Meanwhile, kill the job that waits, or give jobs that use several ranks directories of their own.

**Test.** The case `waiting_sync_of_a_directory_holds_up_its_neighbours`. The other two cases of A36 are expected to fail.

**Cost.** Such an `open` waits, whatever it is for, if its job has unsafe changes at another rank; not measured.

**Review.** From reading only. The wait in `open` reports nothing and takes no news of a loss. A removal could be made to wait outside the lock by answering ESTALE and holding its second walk, but the kernel repeats a call only once, and removals of open files already use that. So it was not tried.
Someone else then tried it on a real cluster. The wait in `open` can be killed, spares a task that runs side by side, and holds up no bystander. But `find` and `flock` open directories in that way too, so they wait if their job has unsafe changes at a dead rank, though they use only another.
