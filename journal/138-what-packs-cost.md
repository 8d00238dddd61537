# What packs take in the store, and what a flood of small files costs others

[137](137-packs.md) has the design. Each run had a VM of 8 cores to itself, which also ran the store and the clients. The VMs' host took up to a third of their time, by their own count, so one
rank made only about 20,000 changes a second, and latencies moved by a factor of two or more from run to run. Contents are random, so nothing is gained by compression, and every byte that was read was checked.

## Space
`rankfs bench small-files` writes the files, reads them from other clients, deletes nine in ten at random, and lists and reads both pools. Sizes are log-normal, up to 64 KiB.
**Ten million files with a median of 3 KB are 72 GB, and a VM's disk had 24.** So one run has the number and the other the sizes. Each was run once.

| | Ten million, median 600 B, local store, packs of 8 MiB | Half a million, median 3 KB, RADOS with an erasure-coded data pool, packs of 2 MiB |
|---|---|---|
| Contents written | 15,110 MiB | 3,441 MiB |
| Objects in the data and metadata pools | 2,357 and 302 | 1,808 and 25 |
| Their size | 15,123 and 1,190 MiB | 3,461 and 64 MiB |
| Contents kept | 1,517 MiB | 343 MiB |
| The two pools then | 2,112 and 174 MiB: **1.51 times** | 510 and 27 MiB: **1.57 times** |
| Longest wait of the other clients, while files were deleted; while they were purged and repacked | 197; 162 ms | 82; 80 ms |
| Longest read of a kept file meanwhile | 249.85 ms | 111 ms |

At the second run's 1.9 MiB an object, ten million such files would take 36,000 objects, and fewer since packs grow. That is a projection.

The first run only just kept within 250 ms, with its rank's thread saturated. Its purge also fell behind: it gets the share of one client among 512, and 5 million files were still queued when the last was deleted.
The space had come back within eight minutes.

The scenario's wait for the rank to come to rest had a bug: it took the purge of the other clients' own files for work in progress. In both runs I ended the wait by hand, once `status` showed that the packs no longer changed, by
pausing an idle mount for 41 s, which holds up the purge. That is mended. A third run, like the second but with 400,000 files and the final settings,
ended by itself: 1,496 objects, 1.58 times, and a longest wait of 107 ms while files were deleted and repacked.

## A flood beside a job that only changes names
In `rankfs bench flood`, 64 clients write as fast as they are let, while 128 others make 320 requests a second between them, and wait for each change to be safe. The store is RADOS, with three OSDs on the one disk.

A bound on the journal between checkpoints keeps the replay short. What others feel is the size of the append that they share, and the write of a pack to the same disks.
My first guess was 256 KiB and 8 MiB. Both were too much.

| Contents in an append | Pack | Files a second | The others' p99 for a safe change, alone → in the flood, ms |
|---|---|---|---|
| 2 MiB | 8 MiB | 6,600 | 19 → 114 |
| 256 KiB | 8 MiB | 2,700 | 29 → 81 |
| 256 KiB | 1 MiB | 3,200 | 18 → 49 |
| 128 KiB | 8 MiB | 3,300; 2,300; 2,600 | 13 → 36; 63 → 45; 19 → 38 |
| 128 KiB | 2 MiB | 3,300; 2,300; 2,000; 2,700; 2,700; 3,600 | 10 → 26; 30 → 39; 28 → 41; 13 → 29; 13 → 30; 12 → 21 |
| **64 KiB** | **2 MiB** | 1,800; 2,400; 2,200; 1,200; 1,200; 1,700 | 13 → 25; 9.7 → 17; 14 → 19; 62 → 41; 20 → 35; 16 → 25 |
| 32 KiB | 2 MiB | 1,000; 600; 1,000 | 12 → 19; 31 → 54; 17 → 23 |

The first three rows are from another VM and an earlier build. So no one bound is both quick for a writer and kind to others, and the rank has two. **While another session has waited for the journal within the last second,
an append takes 64 KiB of contents, and otherwise 2 MiB.** A writer's own `fsync` does not count against it. Packs begin at 2 MiB and grow to 16 with the rank, since each is a line in the manifest.

With that, the p99 of a safe change stays within twice what it was in all six runs. **The p99 of the early reply does not quite:** it grew 2.1, 1.8, 1.5, 1.9, 2.1 and 2.2 times, from 7 to 14 ms. On the local store, where an append is quick, the flood
fills the rank's thread instead, and the safe p99 went from 9 to 31 ms with a bound of 128 KiB. It did the same with files of 10 bytes, so that is the cost of any overload, and no bound on bytes will mend it.

The price is that on a rank where somebody always waits, all small files together get 64 KiB and one file for each append: 8 to 17 MB a second here. Sending the excess round the rank would lift that, and give each such file an object of its own. It was not built.

**Takeovers in the flood,** in those six runs: 24 to a warm standby stalled calls for 0.18 to 0.39 s. Six to a server that was started after the kill stalled them for 0.29 to 0.47 s, of which the replay was 0.12 to 0.22 s, with 12 to 29 MiB of journal shortly before.

## Do the tests notice?
With markers left out, three of the database's tests fail. With a pack deleted before the manifest that frees it is stored, the one that crashes a holder at each step of repacking fails.
At first the simulator's random runs hardly ever repacked: 4 entries in 1,000 seeds. With a lower threshold in the tiny tuning, and with small files going through the rank, it is 187 in 1,500. So a script interrupts a repacking at each of its steps too.
