# I6. The simulator's faults step round an unreachable holder

State: mended

**How it showed.** Every long cut of a holder took the store from it too, so that it could not evict the clients that it had lost.

**Cause.** That was on purpose, while [G1](bug-G1-a-holder-that-nobody-reaches.md) was open.

**Mend.** Long cuts now leave it the store as often as short ones do. A new blow, `Shun`, cuts a server from some or all of its clients, its peers or both: one way, both ways, or at its port with packets dropped or refused. It excuses no eviction.
The judge has one new excuse for a takeover. After a cut of 8 s or more between two servers, of which some third still reached the victim, either end may be moved, since nothing can tell them apart.

The judge's excuse for a rerun that is killed too went with [A12](bug-A12-twice-killed-job-ends-with-its-first-attempt.md). The setting that turned off the write with no condition went with that write, in [A32](bug-A32-overtaken-writer-drops-its-condition.md).

**Test.** The seeds themselves.

**Cost.** Not measured.

**Review.** The new excuse also covered a holder that was cut only from a standby, which nothing should depose. It now needs both ends to hold ranks. `Shun` is drawn only in seeds of outages, but the change to long cuts draws differently in all kinds, and so do the servers' calls. So the seeds that `seeds.rs` names for old bugs can no longer be assumed to stage them.
