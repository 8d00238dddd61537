# 526. The writes of a takeover

**Problem.** A silent holder cost 1.15 s and about 20 writes, most of them after the rank was active.

## Where they were
For the slowest call, which is a link across ranks to a popular file. The table is from reading the code.

| Commits or writes in a row | Before | Now | How |
|---|---|---|---|
| The rank map | 1 write | 1 write | |
| The seals, side by side | 1 write | 1 write | |
| The verdict on the witness's tail | 1 commit | 1 commit | A commit is [one write, and was two](524-the-bookmark-beside-the-append.md) |
| The welcome | 1 | 0 | It waited for every record so far, and the new witness's is always there. A session for which this holder has journaled nothing is now welcomed at once |
| The look-up of the file | 1 | 0 | [525](525-nobody-waits-for-anothers-link.md) |
| The vote | 1 | 0 or 1 | An inherited intent is durable, and was journaled again. The vote still waits for the record that names the new witness |
| The decision, and the file's count | 2 | 2 | |
| **In writes** | 14 | 5 or 6 | Each commit also waits for half an append |

In the simulator, with every operation of the store taking 100 ms, a killed holder's rank is active after 5.5 of them, reads included. That link is safe after 9.7 (`a_takeover_and_the_link_that_waits_for_it_take_few_trips`).

Two more waits have gone:
- **The monitors looked for silence every 100 ms,** and a verdict needs two of them. Each now wakes when the 1.1 s are over. By arithmetic that saves 50 ms.
- **A standby read the fences every 2 s.** If a holder's last appends were late, it had written them since, and its successor had to outwait every lease from its own seal: 0.5 s, or 1.6 for dead clients. Once the journal has stood still for 300 ms, the standby now reads them five times a second.
  That may be what [311](311-how-the-goals-for-deaths-stand.md) saw in its slowest racks. I did not stage it or measure it, and it does not help while a fence's own disk is silent.

## What it gains
With 524 and 525. A preloaded library slowed the store, by sleeping in the `rename` that commits each write. Release builds without LTO, in turn, on a quiet machine of 32 cores, with the local store in memory. The changes here were not timed one by one.

| Stall, s | `ca9f7bac` | Now | Goal |
|---|---|---|---|
| `silent --ranks 2 --clients 200 --rate 4000`, with writes of 40 ms: nine faults | 1.74 to 2.21, median 1.90 | **1.31 to 1.48,** median 1.37 | 1.5 |
| `storm` | 2.64, 3.23, 3.16 | **3.29, 3.66, 2.49** | 1.5 |

**The storm has not gained,** as it waits for no write. The rank is active after 0.58 s, and the capabilities are back after 2.2 to 3.1, as before. [267](267-storms-and-the-ledgers-bound.md) found the successor's one thread busy throughout. I made no attempt on that.

## Not done
- **Serving before the verdict is durable** would save one write. But answers to peers need no lease, and each would need a new guard.
- **A shorter silence.** Beacons twice as often would save 50 ms at the same tolerance for pauses, and double the monitors' load.
- **A rack** waits mostly for Ceph, which must elect a monitor and mark the OSDs down before anything can be sealed.
