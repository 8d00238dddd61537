# A silent client is evicted only for somebody's sake

## The problem
A rank evicted every session after 45 s of silence. Now that a client which has lost something stops for good, a switch that is down for a minute would
stop every node behind it that had a lock. Even before that it cost jobs: in `a_mount_that_is_cut_off_for_a_minute_loses_nothing`, `44879182` purged a deleted
scratch file that the job had open, and its next read gave ESTALE ([A300](bug-A300-a-minutes-outage-fails-jobs.md)).

## Options
| Option | Verdict |
|---|---|
| A longer timer for all | A dead node's locks would stay as long. No |
| Evict at 45 s those that have nothing to lose, and spare the rest | On paper. The rank cannot tell: it does not know what a client has open, nor which of its calls are on their way, and both fail after an eviction. No |
| Evict at once a client whose connection was closed | On paper. A client closes it too when its path breaks, and a rank's own timeout looks the same. No |
| **Evict at 45 s if somebody waits, and else at 600 s** | Chosen. 600 s was already the bound for a holder that is behind |

## Who counts as waiting
All of it is in `rank/src/rank/evictions.rs`.

| Waiter | How the rank knows |
|---|---|
| A request that meets its lock | The request is held, the session evicted, and the request run again. So the *first* `LOCK_NB` or `F_GETLK` after 45 s finds the lock free, as it did before. A rule that refused the first and evicted afterwards would have failed a rerun that tries once |
| The same, for a lock that has moved to another rank with its file | That rank reads the session's row. The read is held in the same way |
| A task that meets its intents | It is parked on that session |
| A seal, a drain | Their census has it, or the rank is closed |
| A snapshot | It fails while replays are owed, so those sessions are evicted in the turn before it looks |
| Writers on a full store | Writes are refused, or room is short and the purge's census has it |
| New sessions and caches | Its credential has used three quarters of its room, or the rank half of its sessions |

The purge does not count otherwise. A busy cluster always has a census running, so it would have evicted everybody at 45 s as before.

## Cost
A dead node puts off the freeing of deleted files on its ranks for up to ten minutes, where it was 45 s. With a death every 45 minutes, which is one a year for each of 12,000 nodes,
that is a fifth of the time. Nothing else waits longer. `status` does not warn of that wait, since it ends by itself. Beyond 45 s the silence is journaled every 30 s and not every 2, so a dead rack costs the journal no more than it did.

## Tests
`evictions.rs` in the simulator has the default. Its older scripts stage an eviction by 50 s of silence, and eight of them failed with the default. The bound is therefore one of a rank's `Limits`, and a script's cluster has 45 s, which is
the old behaviour exactly. Random seeds have each bound half of the time: with the default alone, 60 seeds of long outages had only 7 evictions.

On real processes, a mount that was cut off for five minutes, with a lock, 16 MiB of unsynced writes, a deleted file open and a `mkdir` under way, came back and no call failed.

## Review
On real mounts, by someone who had not written it, with a mount stopped or killed. `check`, a pin, the removal of a seal, snapshots, a backup and `down` took at most 2 s, also after takeovers.
A seal, a drain, a lock that had moved, a directory's lock, a running program, LMDB's claim and a deletion on a full store each took 45 to 48 s. A dead node's own uploads took longer: [A312](bug-A312-dead-nodes-uploads-keep-the-store-full.md).
A rename, a write, an append and a truncation were each begun just after a cut, under a lock at another rank, which a second node then took. None landed in fifteen runs, with and without a pause, one of them after `client evict`.
But the old rule had also covered a request that was about to leave when its mount was paused: [A315](bug-A315-paused-mounts-change-outlasts-its-lock.md).
The changed tests keep their assertions, and pin the old bound. So they are as strict, but only `evictions.rs` and half of the seeds try the default.
