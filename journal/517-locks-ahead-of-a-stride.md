# 517. Locks are taken ahead of an owner that strides

**Question.** Parallel HDF5 through Open MPI seemed to have become slower since `bec01b4e`: 42 to 59 s against 35 to 49, on a busy machine.

**It had not.** Run in turn on the same three cores, four processes wrote 1 MiB in 10.4 s on `bec01b4e` and in 9.4 s on the later build. tmpfs takes 2.6 s, all of it to start. Those are single runs, and the earlier ranges overlap too.

**Why it is slow on both.** Open MPI's own layer locks each piece of 256 bytes, writes it and unlocks it. That is 4,100 times for 1 MiB.

| Cost | Share |
|---|---|
| A lock waits for the journal, and a client asks for one of a file's at a time | Most, on RADOS |
| Each unlock commits, and each commit journals the chunk's whole list of up to 6,144 changed ranges | About half, on the local store: 7.1 s, against 3.6 if all write to one place |
| A write waits for the file's core, which a sibling's commit has taken away. So commits are not batched | Not measured |

## Options
| Option | Verdict |
|---|---|
| Lend a node all of a file's locks | On paper. It needs new messages and a recall, and a dead node would hold up the whole file |
| Keep the core through the client's own commit | On paper. It changes the cache's rules for every file |
| Journal only what is new in the list | On paper. It changes a stored type |
| **Ask for the next locks together, and [keep](206-keeping-a-lock.md) them** | Built |

## The design
After four locks at equal distances, the client asks for up to 32 more, which share a write of the journal. Each counts as kept from its sending on, so the rules for kept locks see to it that no answer changes. Locks that lie behind the owner are given back by one unlock.

A rank refuses such a lock without asking its holder, since two clients' answers could otherwise wait for each other. None is taken while a test is with the rank.

## Figures
Seconds for 1,000 pieces each. They are single runs of development builds, on three cores of a busy machine.

| | Before | After |
|---|---|---|
| RADOS, one process | 6.2 | 1.9 |
| RADOS, four processes | 23.5 | 9.5 |
| RADOS, four on two nodes | 27.0 | 20.8 |
| The local store in memory, one process | 2.4 | 1.7 to 2.1 |
| The same, four processes | 7 to 8 | 7 to 8 |

So it is better where the journal is slow, and still not fast. ROMIO remains the advice.

## Tests
`sim/tests/sim/kept_locks.rs` races strides beside faults, and catches the breach `AheadOfATest`. For that, the simulator's reference now judges locks on any bytes. It knew only the first four. `cases/contents/streams.py` has real processes.

The first of those tests found an older flaw. A mark ends after a second, and an owner that always had a request with the rank was never given another.
