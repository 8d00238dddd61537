# 680. Fencing the commands that delete

**The problem.** A restore that stalled, and woke after its rerun, erased the live file system ([F3150](bug-F3150-a-stalled-restore-erases-its-rerun.md)). Ceph sends a request again at any time, so a look before each deletion is not enough. And a
cluster could start between the restore's last look and its first deletion ([F3151](bug-F3151-a-restore-erases-a-cluster-that-was-started.md)).

Only the last option was built. The others fell to an argument.

| Option | Why not, or why |
|---|---|
| Delete only up to the restore's own generation | It fences a restore against its rerun. But an undoing brings objects back with their old epochs, which the late deletion then matches. A repair has no generation |
| Have the rerun blocklist the first one's Ceph address | It needs a right that no deployed key has, and our connections replace themselves when they are blocklisted |
| Refuse a rerun while the first one lives | Nothing tells a command that is cut off from one that is dead |
| **Delete only the version that was seen during one's turn** | RADOS gives each write a version that never comes twice under a name, and checks it with the write |

**The turn** is the guard of the metadata pool's label. A deletion reads the version, then the label, and then deletes that version. A successor moves the label first, and writes anew whatever it keeps. All of that is in one layer over the store, so the
code that erases did not have to learn of it. The label used to be deleted during a restore. It is now swapped, since a late `create` could have opened the pool in the middle of the rerun.

**What no store can fence is a late `create` of a name that is absent.** A restore deletes such an object again if it finds that its turn has ended. One that an undoing sends late is an old table or segment, which a holder collects.

**Wrong turns.**
- The turn was first taken after the backup had been verified. A restore that stalled in those hours would have taken the turn from a finished rerun. It is now the first thing that a restore does.
- Taking it was first tried again after a refusal, with the same effect.
- A repair took its turn at its start. An older case showed that one which cannot finish its diagnosis must change nothing, so it now takes the turn with its first write.

## The test
`mount::interruptions` loads a real, stopped cluster into memory, and runs the real commands there. At each operation in turn it fails that object from then on, loses the answer, kills the command, or holds it until another command has run and
the pool has been opened as a daemon opens it. A dry repair and a comparison of all rows are the judge.

| Command | Operations | Ways |
|---|---|---|
| A restore that keeps the old file system | 495 | 6 |
| A restore onto empty pools, an undoing, a repair with four kinds of damage | over 100 each | 4, 5 and 4 |

The seven tests took 105 s side by side on four cores of a busy machine. A restore on real processes outwaits a lease three times, so the same there would take hours. The tests need a seam that 0.3.0 lacks, and so cannot run on it.
With the fencing layer taken out, all four that hold an operation failed, at operations 53 to 106. What the layer costs in time was not measured.
