# 252. A short way for repeated requests

**Problem.** A profile of a warm start of Python gave the mount's own code 30% of its time, with no function above 1%, and 4% to copying futures of up to 4 KB. About 18,000 of its 25,500 requests ask for attributes or an access list that are as they were last time.

**Choice.** `mount/src/ops/repeats.rs` answers those with no future, no `getpgid` and no timer, and gives up before it has changed anything if any workaround applies. Look-ups go the ordinary way: nearly every line of theirs is a workaround, which would have had to be written twice.

| The mount's processor time, with a switch in one build | Without | With |
|---|---|---|
| µs for a stranger's `stat` of a file, which is four trips, both on one core. Five rounds in turn | 35 to 39 | 29 to 32 |
| Seconds for a warm start of Snakemake, at a load of 60 | 0.56, 0.65, 0.89 | 0.65, 0.81, 0.78 |

So it saves 2 µs a trip, and **nothing that shows in a whole start.** I had expected a third. A trace gave 12 µs for a trip that does nothing at all on the caller's own core, and 31 on another.
