# C1653. A task gets EDEADLK for a directory that only its parent has locked

State: mended

**Found by.** A tester (a model), on real processes. It came with the mend of [C14](bug-C14-directory-flock-is-local.md).

**How it showed.** A driver locked one directory, its task another, and a second node's job both.

**Cause.** All of a job's locks counted as kept by whichever of its processes waited.

**Mend.** Only those count of which the waiter has a descriptor itself.

**A second mend.** A task that had inherited the descriptor still got EDEADLK, although its parent was about to unlock. Now such a lock counts only if no ancestor that has it, up to its opener, is free to unlock. One is not free if it, and each between, has one thread and one child, and sleeps in `wait`.

**Cost.** A look at the descriptors of the waiter and those ancestors every 2 to 3 s. A circle through a parent that waits in any other way, as for a pipeline, is not found. It then lasts until a job is killed, as before C14's mend. That, and a process whose other thread would have unlocked, belong to C14.

**Test.** `a_task_does_not_keep_its_parents_lock_on_a_directory` is the tester's, and `a_task_does_not_keep_an_inherited_lock_that_its_parent_can_give_up` fails without the second mend. `a_circle_through_parents_that_wait_for_their_tasks_is_found` guards what still counts.
