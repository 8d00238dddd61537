# What a witness costs, against a lock of 45 s

**The trade-off.** A witness puts a round trip between two servers into every early reply, and a program such as `tar` waits for each reply before it makes the next call.
Without one, whatever a dead client may have written is locked for 45 s if its holder dies too. Both are built, since the second is what happens when the witnesses are lost:
`witnesses = 0` is that design. The exclusive write grants that went with it are gone (`73e8ae1`).

All figures are from virtual machines of 8 cores, with Ceph, the servers and the clients on one machine unless a section says otherwise. **Their speed drifted by up to twofold
within minutes,** so each comparison ran in turn on one machine, and every run is listed.

## What it buys
`rankfs bench dead-clients --store rados --rate 20000`, on three machines. The longest wait of any call in the dead clients' own directories:

| No witness | One |
|---|---|
| 44.9, 45.4, 45.1 s | **0.52, 0.38, 0.13 s** |

## What it costs a lone writer
One program on one mount, on RADOS, three rounds in turn on one machine. The tree is Python's library without its compiled modules, 1,452 entries. "Long spins" are explained below.

| | `fchmod`, median µs | `tar -x`, s | `cp -al`, s | `rm -r` of both, s | The machine's CPU seconds for those three |
|---|---|---|---|---|---|
| No witness | 173, 196, 174 | 2.10, 2.36, 2.45 | 0.92, 0.99, 0.79 | 1.11, 1.11, 0.86 | 8.1, 9.1, 8.0 |
| **One** | 389, 369, 315 | 3.30, 3.40, 2.74 | 1.24, 1.23, 1.13 | 1.36, 1.35, 1.25 | 11.2, 11.6, 9.9 |
| No witness, long spins | 78, 105, 77 | 2.37, 2.34, 2.20 | 1.04, 1.02, 1.02 | 1.15, 0.93, 0.88 | 12.8, 12.1, 11.1 |
| One, long spins | 207, 139, 103 | 2.51, 3.00, 3.10 | 0.98, 1.18, 1.34 | 1.03, 1.05, 1.42 | 17.8, 19.4, 22.0 |
| Two, long spins | 195, 169, 168 | 3.85, 3.49, 3.71 | 1.36, 1.32, 1.39 | 1.44, 1.35, 1.33 | 28.2, 27.1, 28.6 |

**A witness adds about 180 µs to each change, and about a third to these programs.** The whole tree, in `rankfs bench programs` on four machines and an earlier build, gave less:

| Seconds | No witness | One | One, long spins |
|---|---|---|---|
| `tar -x` | 6.5, 6.5, 6.7, 4.0 | 7.8, 7.0, 8.7, 5.5 | 5.7, 4.2, 7.3, 4.9 |
| `cp -al` | 4.3, 3.6, 4.9, 3.4 | 4.9, 3.3, 4.4, 4.0 | 4.1, 3.7, 4.3, 2.8 |
| `rm -r` | 3.7, 4.8, 3.4, 3.0 | 4.5, 3.5, 4.2, 3.6 | 2.6, 3.9, 4.7, 1.9 |
| Random names, 16 threads | 0.80, 0.80, 0.67, 0.66 | 0.76, 0.69, 0.90, 0.72 | 1.04, 0.86, 1.07, 0.78 |
| `workflow`, one run each | 15.4 | 17.4 | 16.7 |

**Nearly all of it is two wake-ups,** of the witness's thread and then of the holder's. With every thread kept awake, the best medians for `fchmod` were 71 µs with no witness and 91 with one.
The records already leave in the turn that made them, and the witness answers from the thread that read them. So we tried to keep the threads awake:

| Tried | Result |
|---|---|
| Read the acknowledgement on the thread that serves the client, which is still spinning | About 30 µs less. Its spin of 60 µs ends before a sleeping witness answers. Under overload acknowledgements would queue behind clients |
| **Long spins:** 1 ms in servers, 300 µs in mounts, and only a gap of 100 µs counts as a lost core (`3cab902`, removed in `057010b`) | A tight loop is two or three times as quick, but `tar` gains only a tenth, for nearly twice the processor time. Busy machines lose: see below |
| The same, offering the core between polls, or with the old gap of 15 µs | Within the machines' drift. On one whose host was busy, `tar` took twice as long as with short spins |

I had expected long spins to pay for the witness outright, and in the first runs they did: 1.7 and 2.0 s for `tar`, against 2.1 and 1.9 with neither. That did not hold on other machines, or once a
mount served a busy caller on the caller's own core. They may still pay on servers that have their machines to themselves and are tens of microseconds apart. We had none.

**A witness that stops.** With its process paused, the median `fchmod` took 3.0 to 3.6 ms and the longest 6.7, where one with an `fsync` took 3.3 to 4.0. Within 1.3 s it was back at 0.12, on another witness.

## On separate machines
The holder had a machine to itself. The mount, the witness and Ceph were on another, about 2 ms away, which is far slower than a cluster's own network. Two clusters ran side by side, and three rounds
went to each in turn. The tree is four of Python's packages.

| | `fchmod`, median ms | `tar -x`, s | `cp -al`, s | `rm -r` of both, s |
|---|---|---|---|---|
| No witness | 2.7, 2.1, 3.0 | 3.0, 2.6, 2.8 | 1.2, 1.0, 1.0 | 1.8, 1.4, 1.8 |
| One | 5.3, 4.2, 6.6 | 5.6, 4.9, 5.4 | 1.8, 2.0, 2.2 | 2.8, 3.1, 3.3 |

**Where the network is all that a change waits for, a witness doubles its time,** as it must. The witness still answered before the store for all but 2 of 6,029 early replies. So a rank's servers should be near each other.

## What it costs a busy rank
Thousands a second, on three machines. Each run lasted 6 s. The pipeline's mounts, Ceph and eight servers kept all the cores busy, so the witnesses' own work came out of theirs.

| | No witness | One | No witness, long spins | One, long spins |
|---|---|---|---|---|
| `saturation --clients 256`: safe changes | 18.4, 20.0, 19.2 | 18.8, 18.3, 18.1 | 20.8, 18.6, 21.7 | 18.2, 16.4, 16.9 |
| `pipeline` through mounts: operations | 13.1, 11.5, 17.2 | 13.7, 9.9, 8.8 | 10.1, 10.4, 10.0 | 8.6, 8.8, 8.8 |
| The same, a quarter of an hour later | 10.0, 9.0, 9.0 | 8.6, 8.1, 7.2 | | 7.7, 7.5, 5.4 |

So one rank's highest rate of *safe* changes falls by about 4%, and a machine that is short of cores loses about 15%.

**Clients that wait for each early reply, and do nothing else, lose far more.** I found that late, when a journal that was being filled for `worst-day` took twice as long. Thousands a second, with short spins:

| | No witness | One |
|---|---|---|
| `mdtest --ranks 1` through the library: creates, on one machine | 29, 26, 36 | 16, 14, 19 |
| The same on another, whose speed doubled between the pairs | 12, 38 | 17, 23 |
| 256 clients that fill `long-journal`'s rank, with an `fsync` for every 256 changes | 43, 29, 30 | 21, 21, 22 |
| The same on a busy machine of 32 cores, with the store in memory | 77, 80, 92 | 47, 47, 56 |

`mdtest` has few clients, so its rate is the inverse of a reply's time, which doubles. For the 256 that is not enough of a reason: the holder's engine was busy 39% of the time, and the witness was later than the store for only 769 of
7 million replies. **They move as a convoy.** One turn takes every client's request, one acknowledgement releases them all, and the engine then has nothing to do until they are back. On the busy machine of 32 cores, with a witness:

| The engine takes in each turn | Thousands a second |
|---|---|
| 512 messages, as in all the tables here | 49, 61, 57, 61 |
| 32, always | 79, 85 |
| **32, unless it has a backlog** | 70, 65, 68, 70 |

Always 32 wins nearly all of it back. But a backlog must build up in the rank's fair queue and not in the engine's inbox, or whoever sends most is served most, so the last row was kept. It probably counts
too much as a backlog. Its effect on bystanders and on thousands of clients was not measured.

## The eight takeovers
`rankfs bench SCENARIO --store rados --seed N --witnesses W`, for seeds 901 to 903, each on a machine of its own, with long spins. All but `double-failure` and `long-journal` had
`--rate 20000`, which is about all that those machines could do. The stall, in seconds:

| Scenario | Goal | No witness | One |
|---|---|---|---|
| `failover` | 1 | 0.18, 0.29, 0.23 | 0.22, 0.30, 0.28 |
| `silent` | 3 | 1.26, 1.21, 1.34 | 1.24, 1.28, 1.36 |
| `handover` | 0.25 | 0.20, 0.24, 0.22 | 0.16, 0.22, 0.25 |
| `double-failure` | 5 | 1.72, 1.89, 1.70 | 1.84, 1.67, 1.65 |
| `storm` | 5 | 1.77, 1.63, 1.68 | 1.32, 1.68, 1.47 |
| `dead-clients` | 3 | 0.72, 0.96, 0.82 | 0.72, 0.99, 0.81 |
| `long-journal --scale 0.25`, one run, short spins | | 4.5 | 5.4 |
| `worst-day --scale 0.25`, two runs, the second with short spins | | 6.0, 6.6 | 6.7, 8.0 |
| `worst-day`, one run | 30 | **43.1** | Did not get as far as the kill |

No run had a wrong answer, an evicted live client or a deposed healthy server. `failover` was 0.01 to 0.05 s slower on each machine, and the others differ both ways. Both columns wait for one
append that a takeover did not wait for before, that of the verdict.

**The last two scenarios are not settled.** Filling their journals took longer than we had, so they ran at a quarter of their size, and were about a second slower with a witness each time. The one full `worst-day` stands for the loss of all witnesses, and missed its goal. The rank was
active only after 27 s, where such a machine has needed 13, and it then served a fifth of the load for 16 s. The hosts were withholding up to 18% of the processors' time. It needs a run on an idle machine, beside an older commit.

## Ways round the round trip that we did not build
| Option | Why not |
|---|---|
| Send to the witness first, and answer without waiting | It covers a killed process, whose kernel still delivers what was sent. It does not cover a machine that loses power, and that is how a holder and its writers come to die together |
| The witness tells the client | It saves one of four one-way trips. Every client would need a connection to every rank's witness, and would have to follow each change of cover |
| The client sends to both, as in CURP | It saves two. But the witness then holds requests, not records. A successor would have to find their order and their times, and to know which of them the holder had answered early. CURP's witness checks by key that they commute, and ours could not: a name leads to an inode that only the holder knows |
| Witness only the directories that others read | Nobody knows beforehand who will look |
| Two witnesses | See above for the cost. It helps only if a holder and a server on another host are lost within a few milliseconds of each other, or silently within a second, and even then only time is at stake |

## Choice
**One witness.** It turns the worst wait that a rack's death causes from 45 s into half a second, and intents would otherwise lock more than grants did. The price is paid by programs that make one change after
another, and least by those that compute. It is a high price: a third on `tar`, and up to half of the rate of changes that a benchmark shows. A site that would rather have that back sets `witnesses = 0`, which needs no code of its own.
