# Commit at once only if someone waits

**Problem.** The starting design says that appends go back to back, never on a timer. But an append costs three local OSDs about
2.5 ms of CPU time, whatever its size. While 16 clients made files with early replies and nobody called fsync, the OSDs used
1.3 cores, half as much as the holder, to make safe what nobody was waiting for.

**Options.**
1. **Back to back** (up to `5e3f08e`).
2. **A delay before every append.** Not built: every safe reply would pay it.
3. **Several appends in flight,** to shorten the wait behind one. Not built: they would be guarded writes to one object, which as far
   as we know an OSD runs one at a time, and striping the journal would complicate the fence.
4. **Records that nobody waits for linger** for 10 ms or 64 KiB (`5017194`). Those are early replies and acknowledgements. Anything that is
   held for durability sends them at once: a safe reply, another client's read, a vote. So does a client's fsync, by a new message.

**Choice: 4.** On RADOS, in turn. The mdtest runs were on a quiet machine and include the changes of [entry 58](58-packing-connections-by-load.md); the others had only this change, on a busy one.

| | Back to back | Lingering |
|---|---|---|
| OSDs' CPU seconds, for mdtest's three stages | 12.3, 13.7, 12.3 | 6.6, 6.6, 7.1, for 1.4 times the files |
| `pipeline`, 16 clients: operations a second | 27,607, 30,153 | 29,594, 30,348 |
| The same: median safe reply, ms | 3.02, 2.80 | 2.78, 2.80 |

I had expected fsync to get faster, by finding the journal idle. In `pipeline` somebody always waits, so it did not.

**What it costs.** An fsync is one more message to the rank. And an early reply stays unsafe for up to 10 ms longer, so a successor has a little more to replay.

## A read that skipped the wait: removed
Links to a popular file are always in flight, so a `stat` of it waits for a commit. I built a rank that answers with the last durable counts,
which is linearizable for changes that nobody has been told of (`9a2ad00`, removed in `c341230`). At 30,000 requests a second the p99 of
reads was 5.7, 6.5 and 4.5 ms without it, and 5.4, 5.4 and 5.5 with it. And 8 of 6,000 simulated runs failed. In the one that I traced, a
cross-rank unlink had been applied and the count still missed it, which is longer than the checker lets a count lag. Leaving cross-rank
changes out would have left a hot file waiting anyway.
