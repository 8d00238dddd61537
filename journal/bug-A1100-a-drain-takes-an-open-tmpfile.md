# A1100. A drain takes an open `O_TMPFILE` file from its job

State: mended

**Found by.** A model that tested the core, on real processes: `core/drain-loses-an-open-tmpfile.py` and `core/long-drain-loses-an-open-tmpfile.py`.

**How it showed.** A job synced its output in a file with no name. Its rank was drained, for over ten seconds, to an heir that its node did not use. `linkat` then gave ENOENT.

**Cause.** Such a file was purged in two steps of its own. The first took away its right to a name as soon as one census found it closed, and the heir's census asks only the heir's sessions. The purge of an unlinked file first waits until its former ranks have dropped their stubs, for just this reason.

**Mend.** The first step is gone. A file that has never had a name is purged as an unlinked one is (`namespace/src/maintenance/purge.rs`). So it either can be linked or does not exist, which [A1101](bug-A1101-an-eviction-takes-an-open-file.md) counts on.

**Cost.** None.

**Test.** `it_outlasts_a_long_drain_to_a_rank_that_its_client_does_not_use`, in the simulator.
