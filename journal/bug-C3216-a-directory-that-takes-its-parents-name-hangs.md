# C3216. A directory with a bind that takes its parent's name hangs its jobs

State: mended

**Found by.** A tester, which is a model, in an attack on the mends of [C3200](bug-C3200-dot-dot-leads-to-the-old-parent-on-a-busy-node.md). `425f5d2b` has it too.

**How it showed.** After `mv run/job tmp; mv run ../old/; mv tmp run`, the container's next read took from 5 s to over a minute, and the helper had thousands of threads.

**Cause.** The helper's look-up of `run` met the old parent, and first had the mounts inside that followed. That was the very walk which it was making.

**Mend.** The helper's own look-ups follow nothing. They park the directory that is in the way, with all that is inside.

**Test.** `a_directory_with_a_bind_can_take_its_parents_name` counts the trips: about 70, against 340 in one run without the mend, and a limit of 300. The tester's script now takes 0.4 s.

**Cost.** None.
