# A60. Unrelated tasks in one process group wait for each other's dead rank

State: mended

**Last mend.** No task is told apart from another any more. Each waits for all its job's steps, and a dead rank's are deposited after 100 ms: [journal 168](168-deposits.md). Ancestors, pipes and holdups are deleted, and `thread_waits_for_the_dead_rank_of_another` passes. The cases that wanted a task to wait now want it to end, and its neighbour's copy to survive a loss of power (`cases/names/order.py`).

The rest of this entry is how it stood before that.

**How it showed.** In `rankfs chaos --jobs bystander --faults kill-with-standbys --overlap 1`, the bystanders of ranks 0 and 1 waited 12 s in `fsync` while rank 2 was empty. Since the mend of [A7](bug-A7-second-half-of-a-lost-sequence.md), a removal, a rename or an overwrite waited in the same way.
The workload is right: `xargs -P`, `make -j` and Python's pools all run their tasks in one process group.

**Cause.** The mends of [A1](bug-A1-fsync-asks-one-rank.md) and A7 take a process group for one sequence of steps.

**Mend.** Each call now has its process's ancestors. Once one has waited 20 ms, the mount looks at whose steps it waits for (`mount/src/tasks.rs`). It goes on if the two descend from different children of one ancestor, the other child still runs, and neither reads a pipe of its own.
That ancestor cannot then have waited for the one before it started the other.

**What was still open.** These still wait, if their job had an unsafe change at the rank when that died: threads of one process, and so all callers of one client of the C library; one user's callers that the mount cannot see; and a task whose neighbour has ended.
To the mount, the last is the same as `cp data other; rm data`, and a thread pool may run those two steps on different threads. To let them go on would bring A7 back, which is worse.
Meanwhile, give each task a process group, a process or a client of its own, and run the mount where it sees its callers.

**Test.** `a_removal_and_a_sync_go_on_once_no_step_is_left_but_those_of_other_tasks` in `client/tests/machine/syncs.rs`, and the cases of A60. `thread_waits_for_the_dead_rank_of_another` is expected to fail.

**Cost.** A read of `/proc` once a second for each thread that calls, and for its ancestors; not measured. Tasks that run side by side and tell each other of their steps in another way, such as a pool's workers through their parent, are no longer sure to be kept in order, and one's `fsync` need not save another's other files. A loss still refuses the whole job's changes.

**Review.** Two ways were found for a removal to pass a copy that it had been told of, both on a real cluster: [A103](bug-A103-loop-removes-what-a-copier-names.md), which is mended, and [A104](bug-A104-tasks-that-signal-are-not-ordered.md), which is partly mended. A pipeline still waited, and unrelated tasks went on. The threads were left: A104 shows what letting them go on would cost.
