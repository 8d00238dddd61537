# 501. Where the pipeline's time goes now

**All three targets are missed.** The pipeline takes 2.0 times a local disk's time against a goal of 1.5, eight starts 2.1 against 1.8, and the mounts 0.47 of `bec01b4e`'s processor time against a third.

`examples/variant-calling/measure`, on RADOS, with the pollers' cgroup ([500](500-pollers-in-an-idle-cgroup.md)) and hidden groups ([564](564-hiding-a-directorys-group.md)). Release builds with 16 code generation units.
A quiet virtual machine with 32 cores of an AMD EPYC, which may not be the kind that [459](459-where-the-pipelines-time-goes.md) had. Two variants ran at once, on 16 cores each. The disk ran just before each round, beside the busy loops below.

| | Pipeline, s | × disk | Million trips | Mounts' CPU, s | Eight warm starts, s | × disk |
|---|---|---|---|---|---|---|
| Disk | 45.2, 45.3, 54.2 | | | | 1.25, 1.12, 1.32 | |
| **Default** | 90.4, 100.4, 97.6 | 2.0, 2.2, 1.8 | 9.5 to 9.7 | 228, 267, 257 | 2.68, 3.01, 2.71 | 2.1, 2.7, 2.1 |
| `bec01b4e`, beside the first | 150.7 | 3.3 | 15.7 | 485 | 7.31 | 5.8 |
| With no cgroup to be had, beside the second | 121.1 | 2.7 | 9.7 | 320 | 2.67 | 2.4 |
| Software that the user owns, beside the third | 90.0 | 1.7 | 9.2 | 209 | 2.75 | 2.1 |

So the cgroup gains the pipeline 21 s by itself, in one run, and the starts nothing. Without it the pollers were barred for half of the requests. I did not time the pipeline there with no cgroup and no such bar.

**A trip costs the mount 24 to 28 µs on that machine, and 20 in the starts,** though 94% are served on their callers' cores. On an Intel Xeon the same code took 14 and 11, with four jobs and `-o noacl`.
The jobs' time in the kernel is also twice as much for each trip: 5.5 µs against 2.8. My guess is dearer context switches and cache lines that cross chiplets. I could not profile there, and that is the next thing to do.

## A trip on the Xeon
Shares of 13,000 samples of the four mounts, in the middle of a pipeline of four jobs on six cores, with `-o noacl` and no link-time optimisation. The machine's other cores were busy. That run took 152 s against the disk's 91.

| | Per cent | µs of 14 |
|---|---|---|
| The answer's `write`, with the switch to the caller and back | 23 | 3.2 |
| `read` | 5 | 0.7 |
| The readers' loops | 6 | 0.8 |
| Spinning, by pollers and sleepers | 8 | 1.1 |
| Finding callers' cores, passing requests, and the supervisor | 4 | 0.6 |
| Stored answers and files' attributes | 12 | 1.7 |
| Their looks at the caller's system call, and `capget` | 6 | 0.8 |
| Other requests for attributes, of which 3.6 points read the caller's stack at a directory that keeps changing | 10 | 1.4 |
| Look-ups | 9 | 1.2 |
| Openings, listings and closes | 11 | 1.6 |
| The runtime's threads | 6 | 0.8 |

The first two rows are the floor. No other is large, and **the mount's own code is half,** where 459 had a fifth. A look-up takes 25 µs, and an opening or a release 55 to 75, with no hot spot: each runs once in a millisecond or two, in caches that the job has filled.

## Why the jobs' own code is slower
A start makes the same system calls and page faults as on the disk, and takes 14 to 20% more time in its own code.

| Guess | Trial | Outcome |
|---|---|---|
| Snakemake polls while it waits | Its own time, on the disk | 9 s of 190, so no |
| Jobs are moved between cores 100 times a start | Each bound to a core | 5.40 s against 5.45 for four, so no |
| The mount's code evicts theirs from the caches | The mount's code and heap in huge pages | 5.34 s, and the mount 2.36 for 2.60. That is within the noise, and was not kept |

That leaves the shared caches and predictors, which I could not count. Busy neighbours alone moved a start on the disk from 1.0 to 1.5 s.

## Cold starts
The first job ends after 8.1 to 9.0 s, against 1.6. That is two starts in a row, each on a node that has not run the software. On the Xeon a cold start took 4.1 s, a warm one 2.7 and the disk's 1.4.
A cold one makes 1,390 requests, one at a time: about 700 for small files' bytes, and the rest for names, directories and leases. They took 0.5 to 1 ms each.

**Nothing was cut.** Fetching a directory's other small files after its second would spare 349 of 705 reads, by a trace, and fetch 3.3 MB in vain for 7.5 that are used. That is about 0.2 s a node, and each of 12,000 nodes would pay the bytes.

## Full nodes
`measure --store local --work loops`, on 16 cores of the EPYC. Eight starts, in seconds, and the loops' share of their cores meanwhile.

| | Beside 8 loops | Their share | Beside 16 | Their share |
|---|---|---|---|---|
| Disk | 0.9, 0.9, 1.2 | 99.5 to 100% | 8.9, 8.3, 10.0 | 94.7 to 94.8% |
| Now | 3.1, 2.9, 3.8 | 100% | 37, 34, 45 | 94.4 to 94.5% |
| `bec01b4e` | 8.5, 8.3, 8.2 | 100% | 63, 60, 70 | 94.9 to 95.0% |

So loops lose at most 0.4 points more than beside a disk, though for four times as long. In five idle seconds each, four mounts used under 0.05 s together, which is the least that it shows.
