# An administrator's eviction has two steps

## The problem
`client evict` asked each rank by itself. One could free the client's lock while another still took its changes: a rank that failed in the midst of the command, or one at which the client had no
session yet. That was part of [A9](bug-A9-job-never-hears-that-its-lock-was-lost.md).

## Options
| Option | Verdict |
|---|---|
| A list of evicted clients in the rank map, as Ceph has | It would reach a rank that is down, too. But every eviction would send a map to 12,000 clients, and entries need an end. No |
| Cut off the sessions that exist, and then evict them | A client that cannot reach its lock's rank opens a new session elsewhere, and nobody tells it. No |
| The same, and leave a tombstone where it has no session | It could read that tombstone *before* the lock's rank had cut it off, have the lock confirmed, and go on. No |
| **A stand-in session, cut off and evicted like a real one** | Chosen. It bars the client until the second step, is journaled, survives takeovers and drains, and is bounded like other tombstones. It needs no new stored type |

The stand-in's token is a MAC of the client's id, so each new session's hello can look it up, and nobody can take it first.

If the command is killed between its steps, the client is silent from then on, and is evicted after 45 s. By then it doubts its locks.

## A wrong guess
The second step first journaled 45 s of absence, to say "evict now" with the fields that the ledger has. But a successor takes a journaled absence as proof that the client's cache lease is over, so it would have let changes past
a cache that was still in use. `an_administrator_hears_of_an_eviction_only_when_it_is_durable` failed, because the successor evicted too soon. The order now raises only the *proven* part, and leases go by the total.

## Tests
`a_rank_that_an_evicted_client_had_not_used_takes_no_change_beside_its_lost_lock`, which catches the planted breach `NoStandIn`, and three more in the simulator's `evictions.rs`.
Two tries at a case on mounts passed on `44879182` too, and were dropped: a mount has a session with rank 0, which tells it, and cannot walk a new path without that rank.
