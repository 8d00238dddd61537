# A55. A script removes its input after a full store has lost its output

State: partly mended

**How it showed.** With a full data pool, `program > output; rm input` exited 0 under `set -e`, and left an empty output and no input. On a disk the `write` would have failed.

**Cause.** Only `close` had the error, and the program left that to its exit, or was part of a shell, which closes by `dup2`. The mend of [A2](bug-A2-lost-writes-are-forgotten.md) guards only the file itself.

**Mend.** If the last writer's descriptor is closed by any call but `close`, and fails, and no earlier call has given it the error, that counts as a lost change of its job (`mount/src/ops/contents.rs`). So the job's next changes and its next sync fail, as in [A7](bug-A7-second-half-of-a-lost-sequence.md).
A program that was given the error can clean up as before.
If another job of the same user opened the file, the loss is that job's too. That covers `setsid -w program > output`, where the script has opened it.

**Test.** The cases `script_removes_its_input_after_a_full_store_lost_the_output` and `script_removes_its_input_after_another_process_group_lost_the_output`.

**Cost.** That job's own `rm` fails for up to a minute, or until it has synced. Any other job can make room. A mount that cannot see its caller's system call takes it for `close`.

**What is left.** A program in a process group of its own that opens its output itself, and leaves the closing to its exit, stops no script.
The case `script_removes_its_input_after_another_process_group_lost_what_it_had_opened` shows that, and is expected to fail.

**Tried and failed.** On paper: the loss could count for the parent's job as well. But that may be a login shell or a scheduler, whose other work would then be refused.

**Review.** With a full data pool, the input was kept behind these programs: one under `timeout`, the end of a pipe, a subshell, a group whose first `close` was a child's, a thread's write, an `exec`, a `close_range` and Perl.
It was removed behind `setsid -w program > output`. That program is another job than its script, since a job is a process group, so no loss of its own stopped the script. The rule about the opener came of that, and has had no review.
