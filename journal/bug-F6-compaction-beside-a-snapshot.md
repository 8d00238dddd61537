# F6. Beside one backup, compaction fills a store that was two thirds full

State: partly mended

**How it showed.** After a backup, one file in five was deleted. The store went from 60% to full, and then `snapshot remove` hung
too.

**Cause.** The fuller the store, the more eagerly a rank rewrote its tables, though a snapshot kept the old ones.

**Mend.** When room is scarce, a layer of which snapshots keep much is not merged, and a compaction that has one stops where it
is. Newer layers still are, and so are the newest four if there come to be over 24. Packs are not copied beside a snapshot in a
short pool. In a full store, deletions beside a snapshot only add to the tables, so they get ENOSPC once they have used a
thirty-second of the [reserve](bug-E9-full-store-cannot-be-emptied.md). Removing the snapshot still works.

**Test.** `compaction_does_not_fill_the_store_with_what_a_snapshot_has_already` and
`deletions_beside_a_snapshot_stop_before_they_have_used_the_reserve_up` in `crates/database/tests/database/full.rs`, and the case
`compaction_beside_a_snapshot_fills_the_store_for_good`.

**Cost.** On such a store there are more layers and dead rows, so cold reads are slower. Not measured. A takeover starts that
thirty-second afresh.

**Review.** Its two Rust tests fail without the mend. The case gives a job of 10,000 rounds 30 s, and failed for that alone on an
overloaded machine, with the store at 63% throughout. There the same job took 121 s on an empty cluster.
It missed that limit again on a machine with three times as many runnable threads as cores, with a lightly optimised program. The store stayed at
63%, and `snapshot remove` and the next job worked.
With the job's limit raised to 150 s in a copy of the case, it missed that both beside the snapshot and after its removal. The case needs 333 rounds a second. On an empty
cluster, on a machine with twice as many runnable threads as cores, the program from before any of these mends made 167, the one after the first mends 70, and a lightly optimised later
one 50, in one run of 4 s each. So the store is not what holds the job up.

**What is left,** after an attempt. The store no longer fills, but the case still misses that limit with an optimised program and cores to spare, so it is expected to fail. On an empty cluster that program made 96 rounds a second, and the one from before the mends 307, in one run of 5 s each.

The cause is the mount's work for each request, and no wait. A trace shows three parts:
- The kernel checks permissions, and so asks for the directory's attributes five times in each round. The job keeps changing that directory, so the mount reads the caller's stack each time, on another thread
  (`mount/src/ops/checks.rs`). With the job's descriptors closed, the mount's processor time for a round rose from 1.2 to 2.5 ms with the first mends, in one run of 4 s each.
- The job opens the directory for each sync, and never closes it. So before each request the mount looks in `/proc` whether it has been locked ([C14](bug-C14-directory-flock-is-local.md)). That made it 5.2 ms.
- That look grew with the square of the descriptors, which was a defect: [F19](bug-F19-open-directories-cost-their-square.md).

The first two are what other mends cost, and those stay. The program from before all of them made 344 rounds a second on a quiet machine, so it had 3% to spare.

**Tried and failed.** [A patch](bug-F6-always-ask-the-rank.patch) spares the first part its look at the stack, by asking the rank each time. [H34](bug-H34-a-jobs-open-directories-slow-it.md) has the attempts at the second. These are rounds a second on an empty cluster, with lightly optimised programs on a busy machine, in three runs of 5 s. Each pair or trio ran side by side.

| | The job closes its directories | It does not, as in the case |
|---|---|---|
| Without the patch | 187, 222, 235 | 152, 186, 182 |
| With it | 182, 228, 257 | 154, 177, 200 |
| `44879182` | 296, 248, 238 | 211, 172, 170 |
| `938540b6` | 250, 233, 232 | 175, 189, 142 |
| Without the patch, beside those two | 219, 202, 216 | 145, 156, 133 |

The patch gains nothing that these runs can show, and the case needs 333.
