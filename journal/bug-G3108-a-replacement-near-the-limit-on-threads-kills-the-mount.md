# G3108. A replacement near the limit on threads kills the mount

State: mended

**Found by.** A reviewer (a model) suspected it, and a tester showed it.

**How it showed.** With room for about 28 more tasks, `mount --replace` reported success. The new process then died, and all jobs got ENOTCONN.

**Cause.** It started its readers only after it had taken the mount over.

**Mend.** A session *stands by* with all its threads, and then begins, which cannot fail. The helper and the threads for notices start before that too.
A broken assertion while the old process saves its tables now refuses the replacement. Any other panic still ends the process, so the session's code and test no longer claim to catch one.

**Test.** `a_replacement_with_too_few_threads_is_refused_and_harms_nothing`, which fails on 0.3.0, and `a_broken_assertion_while_saving_refuses_the_replacement`. No input is known that reaches such an assertion, so that one runs without the program's hook.

**Cost.** A replacement needs room for about 50 tasks on four cores, and needed about 32.
