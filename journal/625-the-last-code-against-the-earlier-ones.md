# 625. The last code against `bec01b4e` and `a428e2f`

**Every target for the pipeline is missed, and MooseFS is faster.** By default it takes about two thirds of `bec01b4e`'s time. `kestrel` is slower than in both earlier versions.

**What was timed.** `951e1ae5`, merged with the four changes that then landed as `d3aecada` to `39adf6a2`. Later commits were not timed: among them are larger slices of hellos and a faster replay. All three are release builds with their own settings, and ran with default options on a virtual machine with 32 cores of an AMD EPYC and Linux 6.18. [The benchmarks](../docs/benchmarks.md) have the commands.

**There are two runs of each, where three were planned.** The host took processor time from the machine: its cores waited 4,217 s in the first round's 760 s of pipelines, streams and deaths, 920 s in the second's 594, and 49 s in the third's 395. In the first, all three versions' default pipelines met my time limits of 330 and 400 s, which counted the set-up and the other work too, and left no figure. The third round then had time only for the pipelines.
Three runs shared the machine, on 10 or 11 cores each, so the versions ran side by side more than in turn. `kestrel` had it all, and its versions took turns. So did those of the single calls.

## The pipeline, on RADOS
The second and third rounds. A ratio is to the disk in the same round.

| | Seconds | × disk | Million trips | Mounts' CPU s | Eight starts, s | × disk |
|---|---|---|---|---|---|---|
| Disk | 47.1; 43.6 | | | | 0.86; 1.19 | |
| **Now** | 149.6; 125.1 | 3.2; 2.9 | 15.6 | 386; 335 | 4.35; 3.74 | 5.1; 3.1 |
| With `-o hide_groups` | 97.3; 95.8 | 2.1; 2.2 | 9.6 | 231; 207 | 2.79; 2.65 | 3.2; 2.2 |
| `bec01b4e` | 245.1; 183.6 | 5.2; 4.2 | 15.8 | 661; 521 | 7.36; 8.56 | 8.6; 7.2 |
| `a428e2f` | 222.4; 164.5 | 4.7; 3.8 | | 457; 350 | 5.52; 5.49 | 6.4; 4.6 |
| MooseFS | 87.6; 89.9 | 1.9; 2.1 | | | 3.62; 3.25 | 4.2; 2.7 |
| Goal | | 1.5 | | A third of `bec01b4e`'s | | 1.8 |

The mounts take 0.58 and 0.64 of `bec01b4e`'s processor time, or 0.35 and 0.40 with the option. The three defaults ran beside each other, and the disk, MooseFS and the option later, beside lighter work. So the table may overstate the option's gain and MooseFS's lead.
In the first round the disk took 54.6 s, MooseFS 156.7 and the option 162.2, and their starts 1.25, 7.72 and 3.74. Starts from a tree that only access lists open took 4.72 and 3.17 s in the first two rounds.

| 5,769 hard-linked names from another node, s | Now | `bec01b4e` | Ratio; the goal is 0.33 |
|---|---|---|---|
| `ls -lR` | 11.39; 7.54 | 11.24; 12.21 | 1.01; 0.62 |
| `du` | 2.18; 1.40 | 3.50; 3.45 | 0.62; 0.41 |
| `find` | 0.63; 0.49 | 1.10; 1.03 | 0.57; 0.48 |

`ls` makes 392,000 trips in both. At [the floor](624-tuning-a-trip.md#the-roofline) those would take 2 s, and its goal needs 10 µs each, where they took 19 at best. `du` makes 32,000, and waits for 2,400 requests, from 3,300.

## `kestrel` and deaths, on RADOS
From here on the runs are of the first and second rounds. None had a wrong answer, an eviction or a false alarm.

| | Now | `bec01b4e` | `a428e2f` |
|---|---|---|---|
| `kestrel`: thousand calls a second | 61.9; 77.2 | 71.7; 84.8 | 88.3; 96.1 |
| Thousand requests a second | 73.3; 89.3 | 93.5; 106.3 | 106.0; 118.6 |
| Thousand requests for a second of a holder's core | 8.6; 8.9 | 10.3; 10.3 | 11.4; 11.8 |
| Its stall at a kill, s | 5.54; 3.63 | 5.19; 3.46 | 7.61; 3.89 |
| `silent`, the worse of two faults | 1.18; 1.07 | 1.17; 1.08 | 1.27; 1.17 |
| `dead-clients`: the stall | 1.95; 1.75 | 2.08; 1.83 | 1.04; 0.69 |
| In the dead clients' own directories | 0.32; 0.56 | 0.55; 0.58 | 45.3; 45.1 |
| `machines`: a holder and 1% of the nodes | 1.72; 1.64 | | |
| An OSD | 1.41; 1.51 | | |
| A rack | 4.78; 4.30 | | |

**`kestrel` completes 14 and 9% fewer calls than `bec01b4e`,** and I do not know why. Each version ran its own generator.

## A file of 1 GiB, on RADOS
Seconds.

| | Now | `bec01b4e` | `a428e2f` | MooseFS | ceph-fuse |
|---|---|---|---|---|---|
| Write and sync | 9.87; 8.06 | 9.20; 6.85 | 3.44; 2.41 | 4.43; 2.76 | 8.88; 5.10 |
| Read on another mount | 1.49; 0.94 | 1.75; 1.37 | 0.93; 0.80 | 1.87; 1.44 | 3.35; 1.87 |
| Eight jobs read it | 1.46; 1.20 | 3.11; 2.91 | 4.70; 3.93 | 12.20; 9.31 | 12.74; 10.02 |
| 500 reads at random | 0.59; 0.37 | 0.55; 0.48 | 1.05; 0.73 | 0.31; 0.18 | 0.33; 0.30 |

**The first version wrote three times as fast, and that is unexplained.** It has no such scenario, so today's generator ran on its mounts, with a Ceph that its own `rankfs up` had started. The cause may be in that Ceph, and not in the mount.

## Single calls, trees and contents, on the local store
[The benchmarks](../docs/benchmarks.md#single-calls) have the same rows for today's code, which are repeated here.

| Now, µs | Make | `chmod` | Rename | Unlink |
|---|---|---|---|---|
| A mount, 5,000 calls | 723; 735 | 341; 235 | 453; 487 | 309; 401 |
| The first 500 of a new mount | 952; 944 | 443; 270 | 495; 454 | 723; 397 |
| 500 at a round trip of 0.2 ms | 2,619; 2,016 | 936; 923 | 1,255; 1,218 | 833; 926 |
| 64 jobs on three cores, 50 each | 18,570; 14,615 | 5,573; 5,788 | 15,478; 16,966 | 7,001; 6,389 |
| The C library, 5,000 calls | 452; 383 | 190; 188 | 186; 182 | 171; 171 |
| The library: 500 at a round trip of 0.2 ms | 1,957; 1,708 | 748; 666 | 1,166; 1,103 | 737; 627 |
| The library: 64 jobs | 9,231; 10,655 | 4,030; 4,106 | 6,589; 6,798 | 3,522; 3,605 |

| `bec01b4e`, µs | Make | `chmod` | Rename | Unlink |
|---|---|---|---|---|
| A mount, 5,000 calls | 1,384; 1,084 | 823; 665 | 1,602; 1,405 | 782; 747 |
| The first 500 of a new mount | 1,438; 1,201 | 742; 707 | 1,627; 1,245 | 695; 671 |
| 500 at a round trip of 0.2 ms | 2,334; 1,974 | 1,423; 1,303 | 2,146; 1,995 | 1,650; 1,384 |
| 64 jobs on three cores, 50 each | 17,308; 13,338 | 6,354; 4,481 | 26,447; 22,449 | 8,861; 6,780 |
| The C library, 5,000 calls | 925; 877 | 502; 490 | 682; 672 | 570; 546 |
| The library: 500 at a round trip of 0.2 ms | 1,960; 1,743 | 1,424; 1,193 | 1,681; 1,667 | 1,406; 1,171 |
| The library: 64 jobs | 7,550; 5,931 | 4,572; 3,787 | 7,140; 5,977 | 4,167; 3,811 |

`a428e2f`'s first 500 through a mount took 1,084 and 782 to make, 438 and 266 for `chmod`, 882 and 402 to rename, and 428 and 300 to unlink. It had ten cores, where the others had six, and no witnesses.
**Making a file is slower than in `bec01b4e` with 64 jobs,** by 7 to 10% through a mount and 22 to 80% through the library, and by up to 12% at a round trip of 0.2 ms.

| Now, s | `tar -x` | Read | `cp -al` | `rm -r` |
|---|---|---|---|---|
| One copy | 2.3; 2.5 | 1.1; 1.0 | 2.4; 2.9 | 1.9; 1.8 |
| Three copies | 7.6; 6.8 | 3.4; 3.4 | 7.5; 7.4 | 4.4; 5.1 |

| `bec01b4e`, s | `tar -x` | Read | `cp -al` | `rm -r` |
|---|---|---|---|---|
| One copy | 3.7; 2.9 | 1.9; 1.5 | 3.7; 3.2 | 2.5; 2.8 |
| Three copies | 10.2; 8.9 | 5.4; 4.2 | 10.6; 8.8 | 8.7; 9.3 |

| | Now | `bec01b4e` |
|---|---|---|
| 20,000 lines through `>`, seconds | 0.54; 0.60 | 1.04; 0.65 |
| Through `>>` | 0.71; 0.56 | 13.73; 12.07 |
| 64 jobs of 1,000 lines: `>` | 1.06; 1.00 | 0.83; 0.71 |
| The same: `>>` | 1.04; 1.09 | 7.67; 5.71 |
| Write 1 GiB, GB/s | 1.35; 1.16 | 1.36; 1.27 |
| Read it on another mount | 1.80; 2.05 | 1.14; 1.32 |
| Write with `O_RDWR` | 0.42; 0.44 | 0.38; 0.46 |
| Read with `O_RDWR` | 1.72; 1.69 | 0.67; 0.73 |
| 64 jobs write 32 MiB each, GB/s in all | 3.43; 2.94 | 3.66; 3.30 |
| They read those | 3.18; 2.88 | 4.04; 3.43 |
| They write with `O_RDWR` | 1.90; 1.93 | 1.41; 1.59 |
| They read with `O_RDWR` | 1.96; 1.77 | 1.43; 1.47 |
| The library: `>`, seconds | 0.19; 0.19 | 0.18; 0.16 |
| The library: `>>` | 0.15; 0.18 | 14.99; 14.04 |
| The library: write 1 GiB, GB/s | 2.42; 2.26 | 2.07; 2.09 |
| The library: read it | 2.98; 2.88 | 2.80; 3.05 |

64 jobs' logs through `>` and their plain streams are slower than they were.

## What I would do otherwise
Each part had one time limit and printed only at its end, so a slow round lost its pipelines altogether. A part should print each figure as it gets it.
