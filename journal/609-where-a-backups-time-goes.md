# 609. Where a backup's time goes

**The problem.** [556](556-backups-with-contents.md) missed three aims, with a debug build on busy cores. They were measured again with a release build of `968c2e3c`. No quiet machine was free, so it had two cores of one whose load was 150, shared with Ceph. [The guide](../docs/backups.md#speed) has the table.

| Aim | By the clock | By the command's processor time | |
|---|---|---|---|
| A later backup in 1/20 of the first one's time | 1/9 | 1/35 to 1/43 | Missed |
| A diff in 1/20, with the changes side by side | 1/24 | 1/60 | Met. An earlier run, after two rounds of changes, gave 1/8 and 1/12 |
| A diff in 1/20, with the changes scattered | 1/2 | 1/4 | Missed |
| Large files at 80% of `rados bench seq` | 45 to 56% | | Missed |

The first backup's files have no contents, which is the hardest case for these ratios. With 4 KiB each they would be 38 GiB, or about 90 more processor seconds at the large files' rate. All three ratios of processor time would then be under 1/20. That is worked out, and was not measured.

## A later backup
0.4 s of its 1.1 is spent with no changes at all. By `strace`, that is two logins to Ceph, one of them in a helper that reads the revocations, and the snapshot with its checkpoints. The rest is the 40 MiB that the changes have written.
So only the fixed part could shrink, and it would have to vanish. It was left alone.

## A diff
Scattered changes cost about six passes of 10,000 reads of single blocks: each file in both snapshots, its directory's entries, that directory's row twice, and its name. No function has 8% of the profile, and librados with its kernel time has about 30%.

| Attempt | Processor seconds: scattered; side by side |
|---|---|
| Before, in a debug build | 3.85, 3.75; 0.89, 0.82 |
| Rows outside the wanted ranges are dropped before the merge, and a directory's row is read once | 3.19, 3.19; 0.77, 0.80 |

That gains 16% on scattered changes. The two were not timed apart, since a build took a quarter of an hour. `du` of the same files shares the merge, and did not change: 9.9 and 10.6 s before, 10.1 and 10.2 after.
A twentieth would need an index from inodes to names, which costs every create a row ([557](557-what-has-changed.md)).

## Large files
| Share of the command's 2.4 processor seconds for each GiB | |
|---|---|
| librados: receiving, decrypting and copying | At least 22% |
| The kernel's copy into the destination's pages | At least 22% |
| BLAKE3, for each block's digest | 12% |

Those count only the 22 largest functions. `rados bench` does only the first. On two cores that Ceph also needs, the others add to its time, and with spare cores they would overlap it. The profile shows no copy or pass to remove. The digest stays, since a backup must not copy damage. So nothing was changed, and whether it reaches 80% on a larger machine is unknown.
