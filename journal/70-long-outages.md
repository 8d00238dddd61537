# Long outages, and what a successor undoes

**Problem.** Real processes found a bug that hundreds of thousands of simulated seeds had not: readers were let past an absent client before its
eviction was durable ([68](68-the-check-of-the-final-code.md)). With that fix taken out again, 10,000 ordinary seeds pass.

## Why no seed met it
- A fault lay in wait for 2 s at most, and all were laid in the first 15 s. An eviction comes after 45, when the storm is over.
- No fault but a client's lasted more than 14 s, and a client that was evicted mostly stayed away for 55 s, past its successor's eviction too.
- A holder lost the whole store or none of it. One whose journal had stalled could seldom read the block that an answer needed.
- Nobody made a point of reading what an absent client had changed.

Also, simulated clients have an administrator's credential, so the code that times out a *client's* dead path had never run.

## `--jobs outages`
It is a kind of run of its own, so that the other kinds keep their faults and their seeds. Any fault may last up to 65 s. Some of the store's objects may stall: a
third of them, one kind, or the journals as one server reaches them. Ambushes wait without limit for an eviction, a goodbye, a census, a replay or a chore's prepare. Each
keeps the holder's latest record from the store, replaces the holder, and mostly brings the absent clients back. After a takeover, the clients read what has unsafe replies.

| With the fix of `6f340b5` taken out | Seeds that fail |
|---|---|
| `mixed` | 0 of 10,000 |
| Long faults, partial stalls and late ambushes | 0 of 3,000 |
| With a jam of one server's journal, clients that die in it, and those reads | 6 of 3,000 |
| As it is now | 9 of 6,000, which all pass with the fix |

A seed costs about twice an ordinary one.

## What was wrong
Each has a script that fails without its fix, in `outages.rs`, `undone.rs` or `cross_rank.rs`.

| Found by | Bug | Fix |
|---|---|---|
| 8 of the first 3,000 seeds | **A holder that was cut off from everything for 45 s evicted all its live clients,** and that held if it kept its rank or its append landed first | Time without the store is not their silence |
| Reading | **With the monitors down, a successor evicted the clients that could not learn of it,** and their early replies were lost | Nor is time without the monitors, for a session that it has never heard |
| Reading | **A `link`'s reply counted a link that never committed.** It had fetched the count from one holder, and got its vote from the next | A change fetches again if its connection to that rank has changed |
| Reading | **A test of a file lock said that it was free.** Its rank asked a deposed holder about the lock's session, while the successor was serving | That answer waits for an append |
| Reading | `rankfs client evict` could report an eviction that a successor undid | The answer waits until it is durable |
| Seed 70,006,291 | A client gave up a goodbye after 45 s. If the rank had been down, its session then held up others, and a drain, for 45 s more | It never gives up |
| 5 of 25,000 seeds | The same, because a repeated goodbye got its farewell before the session's end was durable | The farewell waits |
| 2 of 25,000 seeds | **Nothing could be done in a healthy rank's subtree while rank 0 was down,** if that had died as it dropped a shadow of the subtree's root | Dropping locks as casting does, and lets readers through |
| Reading | An early reply rested on the undurable end of a prepared transaction. After a double failure its replay, and so its whole session, waited for the coordinator | Those topics get safe replies until it is durable |

The seeds' numbers are of the generator at the time. The shadow's fix opened a hole of its own: a directory could be moved below a shadow that had just gone. So each rank now checks
that a shadow's parent is there, and the simulator's audit does too. `rankfs check` does not.

The first two fixes have a price. A dead client's grants last longer by as long as its rank had no store, or after a takeover no monitor.

`6f340b5` itself stood up to reading: every read of a row, a peer's too, asks what is hidden, and all else that an eviction frees is journaled behind it.

## The judge's excuses
| It allowed | The documents allow | Now |
|---|---|---|
| Any eviction of a client that had ever had 40 s of faults in all, or been evicted by an administrator | 45 s of silence, or an order | Each eviction needs its own cause at the moment that the holder makes it: 40 s since the last calm, or an order for that rank |
| All of that client's file locks to be in doubt for ever, and its open files to be purged | Locks end with their session | A lock holds until its own session is evicted, and is gone once its client has heard so. Open files are excused only after a real eviction |
| A client with a lost change to read anything, and be refused anything | Its reads of that cell | Only reads of the inodes concerned. Every refusal counts |
| A holder's replacement, if it had been harmed since the last calm | Within 10 s of its fault, or late if the store stalls | Within 10 s of a fault of its own, or after that of the store or a monitor |
| A file's link count to go back while a change was unanswered | An exact read | A second search, in which it is exact |
| A session to be left behind by a live client | Nothing | None may be absent 15 s after the calls have ended |

The second search leaves out directories' counts, and who may link or unlink. Its first version kept the permissions, and seed 74,016,611 showed why it cannot: a directory
took a mode that forbade a committed `link`, some milliseconds before the file's rank had counted it. The name and the count still changed together.

These remain. The count in a `link`'s own reply may miss a change that overlaps it. Only explicit modification times are compared. Any answer to a pin, a spread or a reservation
of blocks is accepted. An administrator's order excuses that client at that rank for the rest of the run.

**The search gave up once,** on seed 72,013,005: it took two concurrent `chmod`s in the wrong order, which showed only in the audit. Jumping back to that choice did not help, in two versions.
Now it starts again, and prefers the calls that began first. That finds an order in two minutes.

## Afterwards
At `70fc9d1`, from seed 77,000,000, all passed: 30,000 seeds of `outages`, 40,000 of `mixed` and 10,000 of `sharing`. The first two reached all 91 rare branches, and the last missed one.

## Suspected, and not staged
- A confined client's position is judged from fetched rows, which for half a second may be a deposed holder's.
- A holder that has the store and the monitors, but that no client can reach, still evicts them all. It cannot tell that from their deaths.
- No random run closes a client before its end, or runs the balancer.
