# 130. Why bystanders waited, and a `status` that missed a wait

**Problem.** [Entry 112](112-checking-steps-1-to-3.md) left bystanders' waits untraced: one `close` of 8.6 s that began a second after a holder was killed, a few of 280 to 410 ms,
and one `status` that said healthy while a rename had waited 10 s.

**How we looked.** A throw-away build logged every call, upload, append and turn of over 100 ms, and every time that a bystander's upload found no room or no block id.
The first run of seed 13 with it had a `close` of 15.7 s, and the log said `taken 1339 free 0 asked true` for all that time.

## The long `close`
A mount asks a rank for block ids on behalf of all its users, and it sent that request as root. A session's window has a share for each user. Root's job had hundreds of commits
open at that rank, which could not finish during another rank's outage. So root's share was full, the request for ids queued behind it in the mount, and nobody on the node could upload a block to a healthy rank.
The simulator has no rule about waits through a mount, and chaos met it only when the mount ran out of ids just then.

I had guessed that the stuck commits held all 4,092 ids. They held 1,339, but that would have been the next thing to go wrong, since the ids had no shares at all.

| Mend (`4e87df2`) | |
|---|---|
| Ids are reserved and released as no user | That gives them a share of their own in the window, with no new mechanism |
| A user may hold three ids for each that is left | The same rule as the window's. It only begins beyond the point at which blocks are committed at once, so it slows nobody who is not stuck |

## The short waits
When the outage ended, the same log had a bystander's calls of 130 to 300 ms on a rank whose turns were busy with root's backlog. A rank took sessions in turn, and one session's requests in order,
so a bystander stood behind up to 768 of its neighbour's. It now takes each user of each session in turn (`f02df5c`). That run was on four shared cores, so it shows a cause, and not that it was the only one.

A later `close` of 262 ms seemed to wait behind a neighbour's commits of small files, which can fill the session's 16 MiB with far fewer than 768 changes. A change now takes a place in its user's share for each 8 KiB (`efe6e6f`).

**What is left.** A user whose own 768 changes are stuck at one rank, waiting for another, has its further changes to the first wait too. [Compatibility](../docs/faults.md#a-rank-that-is-down) says so.

## What chaos says now
Runs of 120 s on 8 idle cores. Three of the four machines could not make partitions or move clocks.

| | Runs | With a wait of over 250 ms |
|---|---|---|
| The local store, about `c33fcfe` | 17 | 1: a `close` of 295 ms, in seed 14 |
| The local store, `efe6e6f` | 8 | 1: a `close` of 393 ms, in seed 41 |
| The local store, `75e7b17`, all with seed 39 | 8 | 1: 264 ms |
| The same with the mend to seals below | 8 | 0; the longest was 176 ms |
| RADOS on the same cores, seeds 71 and 72, earlier builds | 4 | **All:** 252 to 914 ms |

So the waits of seconds are gone, and **the limit of 250 ms is still not kept.** Those three are not traced. With RADOS, appends of 20 bytes took 130 to 360 ms, which may be all of it.

These runs found two other things.

- Once, in seed 39, a reader saw zeros at the end of a growing log. It looks like [the kernel's race](../docs/compatibility.md), but I lost the history.
- Once chaos had jobs that seal, a seal outlasted the run in four of those eight. Its search for writers follows each open file that has left the rank, and it fetched them one at a time, starting its batch again after each.
  It now fetches them together: with 1,000 such files, a simulated seal takes 0.08 s and not 1.5, and eight more runs of the seed kept every promise (`d1e66e7`).

## `status`
[Entry 94](94-healthy-must-be-earned.md) had foreseen it: a client reports a call that has waited 5 s, and one `rename` through a mount is several calls, and may wait in the kernel behind another job's.
Each can meet a different short fault. I did not catch that run again, so the cause is inferred, and a script in the simulator stages it.

| Option | |
|---|---|
| Follow each thread in the mount, and add up its requests | It misses the wait for the kernel's lock, and the library's paths |
| Stay unhealthy for 10 s after any warning | Every takeover of 0.2 s would look like one of 10 |
| **Slow calls that follow each other count as one wait** | Chosen. A call is slow from 0.5 s, and a gap may be 2 s. It costs a report that lasts 2.5 s longer than its cause |

A client also repeats its report as soon as it has subscribed, so that a monitor which has just started knows of it.
