# Following the stall in the hard scenarios

The figures are in [docs/benchmarks.md](../docs/benchmarks.md#takeover).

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
Not built: welcoming a session at once, and searching its list only when a change falls in one of its read grants.

## Growing a long journal takes longer than anything else
With checkpoints held back, the holder keeps its rows in hundreds of runs, and each absent name probes all their filters.
Three runs side by side needed over 14 minutes for 4 GiB, and were cut off. That first holder now gets memtables of
128 MiB, and two runs side by side took 8.5 minutes. The journal is the same, and the successor has the default settings.

## A slow store does not make the journal long
`slow-store` was written to drive the journal to its limit of 128 MiB, and could not. With the OSDs running for 10 ms in
every 250, it stayed under 40 MiB: a checkpoint is a few large writes, and keeps up with the appends. So the throttle is
shown only by the database's test, `writers_are_throttled_while_checkpoints_cannot_be_written`.

## A move waited for a timer
One more byte in a row made the simulator's script of an interrupted migration fail its own check, with too few steps
to interrupt. A move began only at the next patrol, up to 100 ms later, and the script stops watching after 30 ms of
quiet. The script was left as it is, and a move now begins at once.
