# 215. One order for all of a client's steps

## The problem
[Deposits](168-deposits.md) kept the order of one user's process group. `timeout 1h cp in out; rm in` is two of those, and lost both files ([A351](bug-A351-steps-in-two-process-groups.md)).

## The options
| Who shares an order | What it misses |
|---|---|
| A terminal session | `setsid`, `sudo` with a terminal of its own, `systemd-run --wait` |
| A user | `sudo`, and containers that run as another |
| A control group | `docker run`, `srun`, `systemd-run --wait` |
| Everybody, but only before a removal, a rename or an overwrite | `timeout 1h step > out; touch done`, after which the next stage trusts an output that is gone |
| **Everybody on the client** | Nothing on that mount |

Any process can tell any other that it has done something, by a pipe, a signal or its exit, and a file system sees none of that. So every narrower rule is a guess. Only the last was built.

A change or a sync now waits for all the early replies that its client had from other ranks when it was asked for, until each is safe or deposited.
Gone are the lists of jobs that went with each commit, and the marking of write-backs as every job's. Callers of the Rust library are told when each change is safe, and are still not held back.

## What it costs
**A stranger and a dead rank.** If the node had early replies from that rank when it died, its other jobs' changes wait until the oldest is 100 ms old, and then for one deposit. That happens once, since a dead rank gives no more.
They wait for the rank itself only if no deposit can be stored. That cannot be avoided: the stranger's `rm` and the script's are the same request. Reads never wait.

**Strangers on different ranks now wait for each other's journal writes.** Each job makes 400 files of 100 bytes, on one mount and on RADOS. Milliseconds for each file in three rounds, by debug builds on four cores of a machine whose load rose to 150. Only the large difference means anything.

| | Before | After |
|---|---|---|
| One job | 2.5 to 3.0 | 2.1 to 3.3 |
| Two, on one rank | 3.8 to 4.3 | 4.1 to 4.6 |
| Two, on a rank each | 5.5 to 5.9 | 26 to 40 |
| Eight, on two ranks | 13 to 14 | 26 to 29 |

That is the worst case, in which both do nothing but make changes. A job that computes for 10 ms between its changes holds up nobody for long. [Journal 216](216-carrying-earlier-steps.md) takes that wait away.

## Tests that the rule reverses
`sync_waits_for_a_stalled_rank_only_if_its_job_has_used_it` wanted another process group to go on while no deposit could be stored, which is A351 itself.
Its successor wants that group's change to wait and stay unseen, its reads to go on, and both to end once a deposit is stored, with the rank still stalled.
Three tests of the client and of the judge made the same exception, and now refuse it.

## Review
Somebody who wrote none of it attacked this and [the waits of held stores](164-a-full-store-drops-no-byte.md#second-review) together, for about 25 minutes, on real processes with the local store.
Six chains of 10 to 25 steps went to and fro between a sound rank and a stalled one: writes, appends, renames and stores through a mapping, each in a process group of its own, by two users, and some in a container. The power then failed, and every step was there.
Beside a job that kept writing to the stalled rank, another user's changes on the sound one took 0.2 s at most. **But not with a limited credential** ([D450](bug-D450-one-job-fills-the-deposits.md)).
The changed tests are as strict as the new rule allows. The judge of evictions is looser, but only where the wire shows the whole silence.

## New seeds
61,500 were run, in batches of 500 of each kind in turn, where 100,000 were wanted. The 38,000 before carried steps and early votes all passed. Of the 23,500 after, one failed, by a missing notice ([journal 216](216-carrying-earlier-steps.md)). The last 8,000 came after its mend.
