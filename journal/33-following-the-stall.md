# Following the stall in the hard scenarios

The figures are in [journal 330](330-benchmark-runs-up-to-5a48fb40.md#takeover). The first runs, at `ee5bf91` and a load of 57 to 212 on 32 cores,
missed three goals: `storm` took 12.8 s, `dead-clients` 11.7 s and `long-journal` 64.6 s. `failover` took 0.37, 0.71 and 0.35 s, beside
8 to 14 s for a tuned CephFS and 20 to 30 s for its default. In one further tuned run, CephFS's successor aborted with "newly corrupt dentry".
Much of that was the machine: on a quiet one, `baseline` replays the long journal in 9 to 15 s.

## Dead clients stalled the whole rank for 11.7 s
Every job links a reference file, and a dead client had a read grant on the references' directory. A link changes the
link count, so it waited out that client's cache lease, although counts above one are never cached.

Skipping the wait while the count is above one is not enough, since a reference falls back to one link between jobs.
Never caching the counts of a file that has ever had two names would take the cache from every file published by link and
unlink. So a file is marked once it has had **three** names at once. Its counts are then never leased, and a link to it
waits for nobody. The stall became 0.75 s, most of it the old holder's lease. The price: `stat` of such a file always
asks the rank, even when it has one name again. A reference that has never had three names still waits 11 s.

## The storm is cache misses
With 12 million capabilities, the top of the successor's profile was adding them to the table: about 150 ns each, and a topic
has about twenty holders. The table alone, for 6,000 sessions of 2,000, three runs each on an overloaded machine:

| A topic's holders | Seconds |
|---|---|
| A hash set | 2.60, 2.50, 2.27 |
| A sorted list | 2.28, 2.49, 2.51 |
| **A sorted list, touched 64 topics at a time before they are changed** | **1.24, 1.30, 1.40** |

The wrong guess was that a smaller structure would do it. What counts is that the misses overlap. Whether the whole
scenario gained is **not shown**: it took 3.45 s before on an idle machine, and 3.2 to 4.4 s afterwards on a busy one.
[51](51-a-storm-without-the-table.md) has since taken the table off the storm's path.

## Growing a long journal takes longer than anything else
With checkpoints held back, the holder keeps its rows in hundreds of runs, and each absent name probes all their filters.
Three runs side by side needed over 14 minutes for 4 GiB, and were cut off. That first holder now gets memtables of
128 MiB, and two runs side by side took 8.5 minutes. The journal is the same, and the successor has the default settings.

## A slow store does not make the journal long
`slow-store` was written to drive the journal to its limit of 128 MiB, and could not. With the OSDs running for 10 ms in
every 250, it stayed under 40 MiB: a checkpoint is a few large writes, and keeps up with the appends. So the throttle is
shown at that limit only by the database's test, `writers_are_throttled_while_checkpoints_cannot_be_written`.

We first took that to mean that nobody was throttled. But there are other bounds, such as 4 MiB of records waiting for the next append, and nothing
counted who met them. A counter showed 8,616, 2,543 and 0 changes held back, on three machines. With stops of 440 ms, all three throttle.

**The cold standby's 3.5 s were not replay.** The scenario had killed both of its two servers. Monitors that hear nobody distrust themselves
for 3 s ([08](08-telling-dead-from-slow.md)), and the standby warmed up meanwhile, so the replay was not even cold. With a third rank left up it is, and takes 0.6 to 0.9 s.

## A handover waited for memory
One handover took 0.42 s. The logs of later ones showed a resolve phase of 135 ms, although it gives up after 50: the new holder was not running at all.
Its first requests touch 32 MiB of row cache at random, and the kernel provides that in huge pages, which is slow in a virtual machine.
The worst of 12 handovers in each run, on one idle machine of 8 cores:

| | Seconds |
|---|---|
| As it was | 0.19, 0.17 |
| Phases wait 10 ms for stragglers, not 50. This was the first guess | 0.19, 0.16 |
| That, and no huge pages (`MIMALLOC_ALLOW_THP=0`) | 0.08 (one run) |
| **That, and the standby touches the cache beforehand,** 2 MiB at a time | **0.10, 0.12** |

Huge pages were kept: without them `pipeline` was slower in four pairs of runs out of six, mostly by a few percent, and on three other machines handovers gained nothing clear. There they took
0.12, 0.18 and 0.25 s, the last on a machine of half the speed that the load kept full. The 0.42 s itself was not seen again, so this is its likely cause and no more.

## CephFS seemed to hang
`pipeline` on CephFS took 160 to 250 s to end, with one client finishing every 5 s. That is how often its servers flush their journals when nobody calls
fsync, and it seems that each link to a reference file waits for the flush of the one before. The measuring was over by then. The benchmark now keeps the journals
flushing while it waits, and the whole run takes 30 s.

## A move waited for a timer
One more byte in a row made the simulator's script of an interrupted migration fail its own check, with too few steps
to interrupt. A move began only at the next patrol, up to 100 ms later, and the script stops watching after 30 ms of
quiet. The script was left as it is, and a move now begins at once.
