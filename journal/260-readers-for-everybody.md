# 260. Readers for every credential, new directories and environments

**The problem.** [Readers](226-readers.md) served a benchmark, and little else. Real nodes have limited credentials. A start of an environment asks for directories, sealed pages and layouts.
And a sample of `kestrel`'s messages showed that half its requests are a visit to a directory that is new to the client, which needs a read grant and so went to the rank.

| For each 100 requests of `kestrel`, on RADOS, at 8 a second from each client | |
|---|---|
| Look-ups on the way to an input, or of one | 53 |
| Other queries | 32 |
| Renewals, each with an answer | 6.4 |
| Revokes, and their answers | 5.7, 4.7 |
| Between ranks, and with witnesses | 3.7, 2.1 |

## What was chosen
| Need | Chosen | Not built |
|---|---|---|
| The rows of a path, for confinement | The rank notes each key that a query reads, and posts those. So any plain query works with no list of its own | A verdict for each directory in the pass, which every rename above would have to find |
| A whole directory | The last answer is posted under the resource that leases it, so it is withdrawn just when clients lose it | Scans over the board: two rows and two confirmations for each file |
| Sealed pages | Readers share the rank's ready pages, which never change | |
| A grant in a new directory | A reader gives it to a roaming session, and the rank journals it later | Answering with no capability. Each `stat` walks its path again, so a visit would take nine requests and not five |
| A limited credential's share | Its reader sees four messages of a packet, reads 256 rows at most, and counts its capabilities | |
| A popular directory's lock | A session remembers five capabilities that it is known to hold | |

Pages of a large or changing directory, errors, snapshots and rows over 32 KiB stay with the rank. Readers now begin at 5,000 queries a second, since they cost no more than the rank does.

## Bulk queries take turns
The rank gave sealed pages only one share of its time. But the threads for connections serve sockets in order, so a bystander waited there behind thousands of others.
A connection that asks only for sealed pages or layouts now waits in a line of its thread's, of which four are served between two looks at all sockets. Another job on the same node waits with it.

## Figures
One run each, on the local store and three cores of a machine with a load of 100 to 140. [Journal 261](261-the-roofline-of-a-request.md) has the method of the first table.

| `kestrel --ranks 2 --clients 1500`, µs a request | Holders | Of that, in the rank's turns |
|---|---|---|
| Readers answer nothing | 88 | 45 |
| They give no grants | 92 | 41 |
| All of this | 84 | 39 |

Those clients got half of Kestrel's rate, at which fewer of them roam.

| Reads of 16 clients of `pipeline`, beside `imports --seal --clients 3000`, with the servers on one core | p50, ms | p99 | p99 alone |
|---|---|---|---|
| Before | 2,228 | 2,966 | 8 |
| With readers and turns for bulk | 5.8 | 261 | 13 |

So the goal, that the p99 at most doubles, **is missed.** Probably the rest is the crowd's handshakes and its first look-ups, which do not take turns.

## On 32 idle cores
RADOS, three times in turn. The newer build also has quotas and all else that came between the two, and its `saturation` reads other files.

| Thousands of requests a second | `44879182` | `95cf7fbc` |
|---|---|---|
| `kestrel`, offered 250 | 134, 121, 117 | **103, 117, 113** |
| `saturation`: safe changes | 40, 42, 39 | 51, 51, 47 |
| Reads that reach the rank | 115, 85, 113 | 563, 345, 469 |

**`kestrel` gained nothing, and its median fell by 7%.** A request cost the holders 85 to 88 µs, against 83 to 87. It cost the standbys 10 to 12, against 5.6. That was not traced; they now keep [spare connections](236-spare-connections-and-map-updates.md).
So the gains on a few loaded cores did not carry over. Safe changes reached half of their goal of 100,000, and reads passed 500,000 in one run of three.

## Checks
A debug build compares each posted directory with the database too. `UnjournaledGrants` is noticed by a script.
The simulator's hostile seeds found one mistake: a reader outlives its session in the driver, and kept the credential's account charged. The account is now in the pass.
Afterwards 540 more seeds of nine kinds passed. So did six outside checks of `73f48e5b`, on all three stores, with 252,000 calls and 226 faults. Two of those had readers forced on, and all were run by this entry's author.

## Review
Somebody who wrote none of it read the readers, their grants and the turns for bulk, and compared six mounts with a local disk: a debug build with readers forced, three credentials confined and squashed, and every kind of change, with syncs by habit, pins and snapshots.
Four runs, one on RADOS, had 1,243 changes, 38 takeovers and at least 49,000 answers by readers. None of 32,818 listings was wrong. The changed tests are as strict as before.
That helper could not get the balancer of [271](271-short-of-time-by-its-turns.md) to move anything on starved cores, so that was only read.
