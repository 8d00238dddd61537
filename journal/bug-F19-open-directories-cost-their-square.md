# F19. A job's open directories cost each of its calls their square

State: mended

**How it showed.** The job of [F6](bug-F6-compaction-beside-a-snapshot.md)'s case syncs a directory a hundred times and never closes it, and got slower with each. With one directory open 30 times,
a `mkdir` took 168 ms on a busy machine, where it took 2 with none. With 100, the mount made 80,840 reads for it.

**Cause.** It came with the mend of [C14](bug-C14-directory-flock-is-local.md). Before each request the mount looks for a lock on each of the job's openings. It cannot tell which descriptor is which
opening, so for each it read every descriptor of that directory from `/proc`, twice.

**Mend.** One look reads each descriptor at most once (`Look` in `mount/src/process/family.rs`).

**Test.** The case `open_directories_cost_each_call_their_square`, which counts the mount's reads.

**Cost.** None. Each request still reads every such descriptor once, which is C14's cost.
