# A55. A script removes its input after a full store has lost its output

State: mended

**How it showed.** With a full data pool, `program > output; rm input` exited 0 under `set -e`, and left an empty output and no input. On a disk the `write` would have failed.

**Cause.** Only `close` had the error, and the program left that to its exit, or was part of a shell, which closes by `dup2`. The mend of [A2](bug-A2-lost-writes-are-forgotten.md) guards only the file itself.

**Mend.** If the last writer's descriptor is closed by any call but `close`, and fails, and no earlier call has given it the error, that counts as a lost change of its job (`mount/src/ops/contents.rs`). So the job's next changes and its next sync fail, as in [A7](bug-A7-second-half-of-a-lost-sequence.md).
A program that was given the error can clean up as before.
If another job of the same user opened the file, the loss is that job's too. That covers `setsid -w program > output`, where the script has opened it.
So it is for each process group above the program, as far up as a parent waits for its child or for a signal, as shells, `make` and `timeout` do (`groups_waiting_for` in `mount/src/process.rs`). A shell that has given the program its terminal is spared.

**Test.** The four cases of A55 that begin with `script_removes_its_input`. The two in which the program opens its output failed before the rule about parents.

**Cost.** That job's own `rm` fails for up to a minute, or until it has synced. So does that of a script which was waiting for it, with all the other tasks in that script's process group. Overwrites that those tasks still had buffered are given up too, with an error at `close`. Any other job can make room. A mount that cannot see its caller's system call takes it for `close`.

**What that left.** A program in a process group of its own that opens its output itself, and leaves the closing to its exit, does not stop a parent that waits in another way, as on a pipe or by polling.
The case `script_that_polls_removes_its_input_after_another_process_group_lost_the_output` shows that, and was expected to fail.

**Tried and failed.** On paper: the loss could count for every ancestor. But a scheduler, or a terminal's server, waits just like such a parent, and its other work would then be refused.

**Review.** With a full data pool, the input was kept behind these programs: one under `timeout`, the end of a pipe, a subshell, a group whose first `close` was a child's, a thread's write, an `exec`, a `close_range` and Perl.
It was removed behind `setsid -w program > output`. That program is another job than its script, since a job is a process group, so no loss of its own stopped the script. The rule about the opener came of that, and has had no review.

**Review.** Of the rule about parents. Its two cases failed on the old program and passed on the new. It costs more than a refused `rm`: another task in the script's process group had overwritten three bytes of a file, and lost them when a program under `timeout` lost its output.
Its `close` gave ENOSPC. The old program kept those bytes, and lost them only if both tasks were in one group. The rule for terminals was only read.

**Final mend.** All of the above is deleted. A full store drops no accepted byte, and an exit waits for room ([journal 164](164-a-full-store-drops-no-byte.md)). The cases of A55 are now in `cases/store/full.py`, with the one that was open among them.
