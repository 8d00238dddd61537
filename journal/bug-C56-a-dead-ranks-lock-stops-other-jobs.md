# C56. A lock on a dead rank stops jobs that never used that rank

State: mended

**How it showed.** A script started two jobs in the background, and exited. One kept a lock on rank 1, which stayed down. After 30 s the other could change nothing on rank 0. A process outside their process group went on.

**Cause.** The mend of [A9](bug-A9-job-never-hears-that-its-lock-was-lost.md) holds up a job's changes while its exclusive lock is in doubt, and a client could not tell a rank that is down from one that it is cut off from.
Nor can it tell the holder's orphans from other orphans in its process group.

**Mend.** A rank that is down evicts nobody, so its locks need no doubt. A holder's beacons say whether it is counting its clients' silence, and it counts only while most monitors answer them. A client whose locks' rank has been silent for 10 s asks each monitor
for how long it has heard no such beacon. A time on which a majority agree does not count towards the 30 s (`client/src/machine/lulls.rs`). That covers a holder that is dead, hung, replaying or without its journal. Not even the lock's own job stops.

A node that is itself cut off, from a rank that serves or from most monitors, or that another rank has evicted, still doubts. There the lock may really have gone, so that is part of A9's cost.

**Test.** `a_lock_is_not_doubted_while_its_rank_is_dead_hung_or_without_its_journal` and the three scenes after it in the simulator, and the case `a_dead_ranks_lock_stops_a_job_that_never_used_it`.

**Cost.** While most monitors are down, no client is evicted for silence. Before, one monitor was enough. Such a client connects to every monitor, and asks each every 2 s. There are two new messages and a field in the beacon, so the wire version is 5.

**Tried and failed.** On paper: the rank map cannot say it, since a dead holder stays there until it has a successor. Nor can the monitors' verdict alone, since a holder that one monitor still hears could go on evicting.

**Review.** Each of the four scenes fails when the part that it guards is taken out: the lulls, the holder's need of most monitors, or the beacon's field. A holder that hears monitors which do not hear it could take away a trusted lock: [A121](bug-A121-new-maps-let-an-unheard-holder-evict.md).
On paper, so could one whose connections to them keep breaking after a single beacon, from before it began to count. A scene for that did not show it, with eight lengths of connection from 1 to 100 ms. Restarts of monitors, drains and late answers were only read, and looked sound.
