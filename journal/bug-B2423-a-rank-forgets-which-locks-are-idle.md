# B2423. A silent node that has run thousands of programs holds up a writer of one that has ended

State: mended

**Found by** a tester (a model), on real processes, as it tried [the hidden locks](482-programs-are-hidden-locks.md). No release had it.

**How it showed.** A node ran 2,200 programs in 5 s, and paused. A writer of one of them waited 45 s, for its eviction.

**Cause.** A rank remembers 2,048 idle locks for a session, and a client kept any number.

**Mend.** Beyond 1,024 locks, a client gives each back as soon as its use has ended.

**Test.** `programs::the_first_of_thousands_of_idle_locks_lapses_too` in the simulator.
