# A3061. `done` can pass a killed step whose script looks like a scheduler

State: open

**Found by.** The model that mended [A3051](bug-A3051-done-comes-before-a-killed-steps-output.md), as its rest. A tester (a model) showed three wider ways, which are mended.

**How it shows.** A script starts a step in a session of its own, polls for its end, and has another child or thread. The step is killed while its commit is slow. The script's next step does not wait for that output, which is lost if the node then dies.
So it is if such a script gives both steps process groups of their own.

**Cause.** That is just what a scheduler does, whose other jobs must not wait for a killed job's rank ([journal 660](660-who-waits-for-a-killed-step.md)).

**Tried.** A parent that sleeps in `wait` when the writer is let go now counts as its script. Nothing in `/proc` shows what a parent that polls is waiting for. Making every ancestor's own steps wait is untried: it would stall a scheduler's bookkeeping for one job's rank.

**Test.** `a_script_that_polls_for_a_step_in_a_session_keeps_its_order` is expected to fail.
