# F570. Users cannot reach snapshots, and a second schedule ends the first

State: mended

**How it showed.** Only a second mount showed a snapshot, and a daily schedule replaced the hourly one without a word.

**Cause.** Neither had been built.

**Mend.** `.snap`, and a schedule for each interval ([286](286-snapshots-under-snap.md)).

**Test.** `cases/backups/snap_directories.py`, and `each_schedule_keeps_its_own_and_ends_by_itself` in the simulator.

**Cost.** That entry has it.
