# C2422. A lock costs as much as all of its user's open files, and one dead rank slows them all

State: mended

**Found by** a tester (a model), on real processes.

**How it showed.** Beside 5,120 open files an SQLite query took 139 ms, against 0.4. A process that locked each file that it opened paid their square. With one file of a dead rank open, a node's locks went one at a time, 50 ms each.

**Cause.** A grant renewed every file that its user or root had open ([A23](bug-A23-lock-renews-only-its-own-file.md)), and with over 64 of them held a mutex of the whole mount.

**Mend.** It renews only those that have changed, and the mutex has gone ([483](483-a-grant-renews-only-what-has-changed.md)).

**Test.** `cases/locks/lock_costs.py`, and `watches.rs` in the simulator.
