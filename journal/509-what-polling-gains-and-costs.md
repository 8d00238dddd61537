# 509. What polling gains and costs, and what is left of a tree's time

[Journal 493](493-the-sender-reads-its-answer.md) was timed only on a crowded machine, and left two results unexplained. These runs had a quiet virtual machine of 32 cores (AMD EPYC), a release build without link-time optimisation, and [a switch for each change](509-switches.patch).
They use `examples/small-changes/measure`. The figures against `bec01b4e` are in [the benchmarks](../docs/benchmarks.md#single-calls).

## Each by itself
Mean microseconds of 2,000 calls, one run each, and two with all on. Here the unlink was of a renamed file, which takes a query first through a mount.

| Turned off | Mount: make | `chmod` | Rename | Unlink | Library: make | `chmod` | Rename | Unlink |
|---|---|---|---|---|---|---|---|---|
| Nothing | 841, 842 | 296, 303 | 504, 568 | 543, 553 | 484, 482 | 212, 237 | 291, 305 | 259, 337 |
| The sender reads its answer, which is new in the library | 1,292 | 542 | 906 | 857 | 775 | 353 | 537 | 520 |
| Servers poll | 1,177 | 472 | 716 | 841 | 815 | 297 | 376 | 418 |
| The holder's sender reads the witness's answer | 916 | 316 | 597 | 597 | 584 | 213 | 289 | 325 |
| [No question without a look](508-confirming-only-what-was-looked-at.md) | 898 | 448 | 659 | 707 | 529 | 283 | 416 | 334 |
| All four | 1,695 | 864 | 1,247 | 1,489 | 1,105 | 678 | 916 | 939 |

## The two results of 493
**Twelve jobs on three cores** had made a file 10% slower with the switches on. That was within the noise. With all on, two runs took 5,734 and 6,947 µs, and with the three of 493 off, 5,754 and 5,649. With one of them off, six runs took from 5,328 to 6,368. So a small loss is not ruled out.

**Two light runs of `kestrel` had served too little.** That is the generator. At 200 requests a second for 5 s, its 200 clients make about 390 calls at random times, all of them cold reads, and none falls behind. Runs served 190 and 163 with polling, and 200 and 217 without, each pair from the same two seeds. So the seed does not fix the count, and four runs cannot rule out a share of polling's. But no call waited for long.

## What polling cost under `kestrel`
| Ranks; offered a second | Served: polling; none | Median wait, ms | 99th percentile | Holders' processor seconds | Standbys' |
|---|---|---|---|---|---|
| 1; 200 | See above | 0.9; 0.9 | 2.5; 2.2 | 0.6; 0.55 | 0.2; 0.2 |
| 1; 2,000 | 1,993; 1,981 | 3.5; 0.7 | 26; 2.2 | 3.8; 3.3 | 0.3; 0.2 |
| 1; 10,000 | 9,941; 9,980 | 0.6; 1.1 | 5.9; 13 | 14.3; 11.1 | 4.0; 0.8 |
| 16; 20,000 | 20,019; 19,951 | 4.0; 1.3 | 93; 3.4 | 51; 40 | 4.4; 3.0 |
| 16; 250,000 | 29,934; 50,022 | 618; 311 | 4,325; 1,483 | 47; 65 | 6.9; 11.0 |

These are single runs, and the host withheld a sixth of the cores' time during them, so the waits may be its doing. But they led to a fault in the rule. A poller that has yielded its core is not woken by a request, which then waits for a time slice. That only halved its credit, and each request that it found earned one back.
Now one yield of 0.2 ms or more ends the credit, and the next waits sleep, 250 for each millisecond lost. The gap is taken round the yield alone, since a thread's own commit can be as long. The last two rows were not run again.

With that rule, one rank and its generator on four cores gave these, in three runs each. So polling costs a lightly loaded holder up to half a core, and little once cores are short.

| Offered a second | Median wait, ms: polling; none | 99th percentile | The holder's processor seconds in 5 s |
|---|---|---|---|
| 2,000 | 0.45, 0.46, 0.49; 0.54, 0.60, 0.58 | 1.6, 1.5, 1.7; 1.8, 2.1, 2.0 | 5.3, 5.2, 3.8; 2.5, 3.1, 3.0 |
| 10,000 | 0.80, 0.75, 1.02; 0.77, 0.73, 1.38 | 5.2, 5.8, 6.9; 5.1, 4.9, 9.2 | 8.5, 8.3, 8.7; 8.2, 8.0, 8.9 |

**The rule may be too quick.** In the same runs, with three cores for the mount and its job, the first 500 makes took 1.1 to 1.3 ms and the next 5,000 took 0.87. One run of 500 renames took twice as long as the others. A poller that sits out hundreds of waits after one long yield would explain both, but that was not traced, and the rule has no switch.
With 64 jobs on three cores, making a file was 8% slower than at `bec01b4e`, in all three runs by 2 to 11%. So the loss that 493 saw may well be real. Its cause was not found.

## A rename's paths
Each check of a directory read the caller's paths on another thread: four times for a rename in its working directory, and twice more for each level. They are needed only to take back a lent directory of that name.

| Option | Verdict |
|---|---|
| Read them on the reader | It can wait for a page that only that reader would fetch |
| Keep them while the call's registers are the same | A failed call and the next can have the same. The walk that puts that right would use up the kernel's one retry, which a stand-in may need |
| **Read none for a directory with nothing to lend, and keep them while a walk from the top goes on down the directories that they name** | Built. A rename in a working directory with no subdirectory reads none, and one by absolute paths in one directory two to four times |

## What is left of a tree's time
| Work | Trips | Requests | Of which changes |
|---|---|---|---|
| `tar -x` of 1,403 files | 23,216 | 3,035 | All but 9 |
| Reading them on another node | 33,833 | 382 | 0 |
| `cp -al` | 88,160 | 2,117 | 1,881 |
| `rm -r` of both | 18,866 | 3,443 | 3,002 |
| `micromamba create` of 14,756 names | 2,659,767 | 60,718 | 56,877 |
| The same again, from its cache | 2,021,902 | 19,404 | 14,500 |

These were counted before root's directories lost their second trip. On that machine a trip took about 17 µs and a change 210.

- **micromamba is path walks.** To link a file it walks six absolute paths of about 19 steps. At the least that a trip has been seen to take, 7 µs, its trips alone are 19 s, or six times the disk's 3 s. So the target of five is below the floor while each step is a trip. The same holds for `cp -al`, whose trips are most of its time.
- **`tar`** paid for [its open directory](bug-C2542-an-open-directory-slows-each-request.md). What is left is two changes a file.
- **The holder's profile is flat.** The rank's own work is half of a turn, and sending is a quarter.
- **Three hops were not built.** At a round trip of 0.2 ms the witness is half of a change's time on the network, so they would save 0.1 ms of about 0.7. They need the client to hold back all that follows a reply.
- **A rename leases nothing,** so the renamer's next use of the file takes a query. Its reply would have to carry the file's attributes.
