# A3439. A removal passes a killed step, so its input and its output can both be lost

State: open

**Found by** a tester, which is a model, in the mend of [A3051](bug-A3051-done-comes-before-a-killed-steps-output.md).

**How it showed.** The time of `timeout 1h cp in out; rm in` ended in the copy's `close`, while its node could not reach the output's rank. The mount then died. `in` had gone, and `out` was empty. That breaks promise 10a, and the guide gives this very line as one that needs no `sync`. `425f5d2b` has it too.

**Cause,** by reading. `is_a_step` (`mount/src/live/leavers.rs`) leaves out every removal and truncation, on purpose, so that a script can always clean up after a killed step on a full store.

**A mend to try.** Let a removal pass only if it is of the killed step's own file, or if that step's bytes are held. `other_jobs_and_removals_do_not_wait_for_a_killed_step` demands today's rule, and would have to follow. It was found too late to be built.

**Test.** `the_removal_of_an_input_follows_a_killed_step` is expected to fail. It shows the order, and does not kill the mount.
