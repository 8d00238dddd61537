# 231. Judging servers by their service

**Problem.** The monitors knew only alive and dead. A holder that ran for 7 ms in every 707 was never silent for 1.1 s, and kept its rank at 3% of the rate.
Such a standby was given a rank while a sound one was idle: twenty synced files took 17 s, against 0.4. And a successor that shared a core with 32 busy processes replayed 1 GiB for over 20 s,
though another server was warm after 5.

## What counts as limping
Beacons come from the thread that serves, every 200 ms. A gap of 350 ms is late. A server limps if at least three late gaps fill half of its last 8 s, as a majority of the monitors see it (`monitor/src/pace.rs`).

| Other measures | Why not |
|---|---|
| The longest gap, which was already recorded | One pause of 0.8 s looks just like a limp |
| The rate of requests, or clients' waits | Both also follow the load and the store, and a standby has neither to compare with |
| How far the serving thread oversleeps its timers | A sound holder with long turns does that too |

**Gaps alone were not enough.** A review kept a holder at 1 to 3% of its rate with pauses of 300 ms, and a cgroup's quota makes shorter ones still. So does `worst-day`: I had taken its pass for proof that the frozen server was seen to limp,
but that was only remembered for its first long pause. When one pause no longer counted, the case failed. So each server now has a thread that only sleeps for 10 ms at a time, and adds up each nap that takes 40 or more.
Beacons carry that sum, and one counts as late if it has grown by half of the gap.

## No moves back and forth
An idle standby is punctual even on an overloaded machine, since the scheduler favours sleepers. So if the load is the cause, each deposed holder looks sound, and each successor ill.

| Rule | |
|---|---|
| A pause after each move | The rank still goes round, only slower |
| Never back to a server that limped, for an hour | Safe. But of two servers that really fall ill in turn, the second is never relieved |
| The same, unless the holder **collapses**: it served punctually for 3 s, and now loses four fifths of its time | **Kept.** A load that is too much is so from the start |

Under a load that makes any holder limp, each server is thus tried once.
`overload_moves_no_rank_and_evicts_nobody` ran for ten minutes, with a benchmark and 16 busy loops on four cores, pauses of up to 0.5 s in daemons and of up to 10 s in a mount. No rank moved, and nobody was evicted. It has not run for an hour.

## Replays
A replay runs on other threads than the beacons, so a starved one may be punctual. Beacons now say which bytes of the journal a server has read. The rank goes to a warm standby if the replay has taken 2 s,
would take 2 s more at its rate so far, and is 4 MiB behind. "No progress for some seconds" would have been wrong both ways: a starved replay does progress, and one that waits for a silent OSD does not, though nobody would do better.

A holder that falls silent in its replay is waited for up to 8 s if the only standby is cold and keeps having late beacons. That one would begin again, and probably be deposed in its turn.
The cost: if that holder is really dead, the rank waits up to 7 s longer. At first one late beacon in the last 8 s was enough for that. A review found that a single pause of 0.45 s then turned
a wait of 1.95 s into 8.7. The standby now counts again as soon as it has been punctual for a second.

## Measured
Debug builds on four cores of a shared machine, at a load of 45 to 50, once each. "Before" is `44879182`, at higher loads.

| | Before | After | By which rule |
|---|---|---|---|
| Twenty synced files, after a holder dies whose standby limps | 17 s | 0.9 s | The choice of successor |
| A job's wait for a starved replay of 1 GiB | 20 and 23 s | 7.3 s, of which the sound server needed 5.0 | The overtaken replay |
| Moves of a rank in `worst-day --scale 0.03`, with its successor stopped for 4 s | 3 | 1 | The wait for a silent replay |

## Review
By a non-author, with [230](230-racks.md). No rank moved while two monitors limped, while all servers did, or under a benchmark that overloaded one core. A limp that followed the rank moved it twice among three servers. It found:
- A holder was killed, its standby was silent, and the other standby had paused once for 0.45 s. The wait for a silent replay then cost 8.7 s, where the build before took 2.0.
- A holder that runs for 3 ms in every 303, or 2 in 342, is not noticed, and keeps its rank at 1 to 3% of the rate.
- A cluster's only server is never said to limp.

All three were then mended, as is said above. The last is so only for pauses of under a second, and was not tried again.

**Review of those mends,** by another non-author: 26 runs on real processes in 6 minutes, on four shared cores at a load of 105 to 152. Pauses were made with `SIGSTOP`. In each run one mount wrote, synced and renamed files,
and another read each at once and all at the end. None was lost or wrong.
- Sound: a holder that ran for 7 ms between pauses of 100 or 700 was replaced in 4.6 s. A sole server with pauses of 100 ms was named in 4.4 s, and no longer 4.1 s after they ended. No rank moved in 40 s with no fault,
  after all processes paused together for 0.8, 5 or 10 s, or when all daemons limped together. A limp that followed the rank at once moved it once.
- A load in bursts moves a rank back and forth: [G490](bug-G490-bursts-move-a-rank-back-and-forth.md).
- A standby's slight pauses delay takeovers: [G491](bug-G491-a-standbys-slight-pauses-delay-takeovers.md).
- A single pause of 5 s had a standby named as limping for 4 s, once in three tries. By the code, what is left over of the stall makes the next two beacons late, which gives three gaps.
- Not named in 20 s: a holder that stood still for 93% of the time in pauses of 25 ms, which is below the documented 40, and a sole server with pauses of 1.5 s, which `docs/operating.md` does not except.

The tests that changed with G28 were read against `e32640a2`, not run. `shared_directories`, `stored_formats` and chaos with racks are as strict: no assertion is gone, and no released layout has a field of `()`.
The script of the prepared move gains an assertion, but no longer runs with a tiny cache.
