# 327. Losses, contents and moving in, point by point

**Problem.** Three bodies of work each had a list of what must hold at their end, and several points had never been measured. Someone who wrote none of the code went through them.
A figure with no link is from that check: debug builds, the local store, and four cores with several times as much work as they could do. So trust its counts, and its times only within a row.

## A client that has lost something stops
| Point | Verdict | Figure, and for a miss its cause and attempts |
|---|---|---|
| A7, A9, A55, A100, A104, A108, A114, A115, A160, A161, B7 and B36 are closed | Holds | Each entry says mended, and their cases pass at `5a48fb40`. Some cannot be staged on starved cores ([328](328-which-cases-ci-can-bear.md)) |
| Three invariants in the simulator, each with a breach | Holds | `GoesOnAfterLoss`, `UnorderedSteps` and `FullStoreDropsBytes` |
| 100,000 new seeds | Holds | All from 14,000,000 on passed at `48f4c1a1`. One of 24,000 earlier ones failed (G680, open) |
| A mount that is cut off for five minutes fails no call | Holds | At `42863bf4` its files were whole and its lock was kept |
| A non-author has checked the changed tests, and the outside check passes | Holds | [160](160-a-client-that-has-lost-something-stops.md#review), [292](292-an-outside-check-after-loans-and-readers.md) |
| What the rules replace is deleted, about 1,800 lines | Holds in kind; the number is not shown | Three whole files went, of 626 lines. Parts of other files were not counted. The manual's text on evictions is one paragraph |
| The pipeline gives the disk's results through an eviction | Held at `e32640a2` or shortly before; **not shown on the last build** | The one run at `48f4c1a1` ended when the machine could start no more processes ([328](328-which-cases-ci-can-bear.md#on-the-last-build)) |

## Contents through the page cache
| Point | Verdict | Figure, and for a miss its cause and attempts |
|---|---|---|
| Eight defects are closed, or narrowed to what FUSE forces | Holds | B25, B76 and B82 are closed, as are B66, B67 and B87. What is left of B12, B21, B24, B44 and B45 is in the manual's limits, each with its reason |
| A cached opening is as exact as a direct one | **Missed** | B380 and B381: a node that is silent for a second beside another's truncation can read zeros or get EINTR. The kernel surely takes a smaller size only under the file's lock. [200](200-a-truncation-locks-the-file-on-every-node.md) has the attempts |
| LMDB, SQLite's WAL and a running program are right, or refused before any harm | Holds, by refusal | LMDB's second node gets EBUSY. WAL had no error in one run and "database is locked" in two, and no damage. `cp` onto the program fails, and its job ends well |
| 520 leased files hold up no other `open` for a second | Holds | 0.01 s on idle cores, 0.94 s under load |
| The race tester finds nothing in an hour | Holds | Linux 7.3, `5a48fb40`: 16 shapes, 7,310 rounds and 1,130,949 calls. `sendfile` showed zeros beside a truncation 11 times, which it also does on ext4 |
| Nor in ten minutes on 6.1 and on 6.12 | Holds, after **one run that timed out** | `42863bf4`: 465 rounds and 33,759 calls on 6.1, 218 rounds and 7,370 calls on 6.12. See below |
| CI races briefly, and runs quick cases on 6.1 | Holds | 15 shapes, and 31 cases |
| The least kernel that the manual names, 5.14 | **Never run** | Debian 12 has none before 6.1, and no Debian release has 5.14. The manual says which kernels are tested |
| On 6.1, writing takes at most 1.2 times as long as with `-o async` | Holds | Emulated, five runs each in turn. `seq`: median 1.50 s (1.35 to 2.74) against 1.97 (1.27 to 2.54). `tar -x`: 11.7 s (7.7 to 13.5) against 12.4 (8.5 to 13.6) |
| On 6.1, `syncfs` waits for stopped daemons | Holds | `writes_do_not_wait_for_the_journal_and_syncfs_does` |
| Eight jobs fetch 2 GiB once | Holds | 1.00 times, in three runs |
| Reading it again takes 1.5 times a disk's cache, and asks no rank | **Missed** | ext4 with large folios is 3.2 times as fast or more, since FUSE caches single pages ([172](172-a-lease-on-pages.md#figures)). Against single pages: 1.1 and 1.3 times at `5a48fb40`, with no trip. One run at `42863bf4` failed its case, with 1.9 times and 114 trips, untraced. It was not run on the last build. A run makes 0 or 1 requests |
| One module, and the 1,300 lines that it replaces are gone | Holds, but nothing got shorter | Six files of 1,336 lines went, and the module has 2,668 |

**The run that timed out.** The first on 6.1, at `5a48fb40`, passed six shapes. Then, in `flag` with seed 8000001, a `read` and an `fsync` waited over 120 s for their mount.
Ten other clusters had been started on the emulator's four cores, and the 6.12 that came next could not even start its monitors. So starvation is the likely cause, but the mount's own stacks were not kept.
With cores of its own, that seed passed 38 more rounds on 6.1. It passed 7 on 6.12, whose second half was short of processor time again.

## Moving in, upgrading and everyday tools
| Point | Verdict | Figure, and for a miss its cause and attempts |
|---|---|---|
| The scripts of the twelve faults that a new site met pass | Holds | 12 of 12 at `42863bf4`. Ceph 20's key is a made-up one, and Ceph 20 itself was never run |
| CI opens the fixtures, reads them back and runs `check` | Holds | `cases/upgrades/upgrades.py` |
| 200,000 files are imported ten times as fast as by `rsync`, through kills | Holds in two parts | 245,689 names at 32 and 40 times a sample of `rsync` ([199](199-what-these-mends-cost.md)). The kills and the comparison are in a case with a small tree. No one run had both |
| pjdfstest passes whole | Holds | 8,798 of 8,798 at `48f4c1a1` |
| xfstests' access lists | Holds | All 12 that apply ([186](186-where-an-access-list-lives.md)); not run again |
| The differential test covers lists, holes and access times, and a changed list counts at once | Holds | `crates/differential` and `cases/rights/acls.py`, both in CI |
| A non-author has moved a tree in and out | Holds | 30 copies by five tools, with no difference from ext4 ([189](189-a-tree-moved-in-and-out.md)). Both cases passed again at `5a48fb40` |
