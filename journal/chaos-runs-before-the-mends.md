# Runs of `rankfs chaos` before the mends

These found none of [the bugs](README.md#bugs) that were mended later, so a clean run proves less than it seems to.

## A whole check, at `84ce405`
It is older than the checks of contents. [Journal 112](112-checking-steps-1-to-3.md) has the later, smaller runs.

**All 44 runs on real processes kept every promise, and all 140,000 of the simulator's seeds passed.** No fuzzer failed, and every planted breach was noticed.

Everything finished, and was built at that commit. It mends the one bug that the check before had found: see [journal 72](72-a-drain-under-a-writer.md#the-last-check-at-84ce405).

### One machine for each run
Release builds, 120 s each, on RADOS and 4 cores, with every kind of fault but `lose-changes`, and without `--starved`.

| Seeds | Faults | Calls | Result |
|---|---|---|---|
| 3301-3320 | 1,306 | 7.2 million | All 20 kept every promise |
| 3321-3325, `--together` | 327 | 1.4 million | All 5 did |
| 3326, `--faults pause-store --overlap 1` | 4 pauses of 30 s | 31,802 | No eviction and no takeover, and service came back by itself |

### Separate machines
Three with an OSD and a Ceph monitor, three monitors, five servers, and one for all the clients. A power loss drops what was not synced. No rank is drained in these.

| Seed | Faults | Calls | Result |
|---|---|---|---|
| 3350 | In 380 s, 11 power losses (one or all of the servers, the OSDs or the monitors) and 7 partitions (full, one-way, servers with the clients but no monitor, an OSD), while directories were pinned to random ranks 228 times | 1,965,587 | Kept |
| 3351 | Power loss of all twelve within a few seconds, the OSDs first, and Ceph back last | 160,487 | Kept |
| 3352-3359 | The local store, on 8 other machines that each lost power once under load. By mistake, a `du` walked the mounts once, early in each load | 1,027,081 safe changes | Kept |
| 3362-3369 | The same again, undisturbed | 862,723 safe changes | Kept |

### Simulator and fuzzers
| Check | Result |
|---|---|
| 100,000 seeds from 90,000,000 | All passed, and all 91 rare branches were reached |
| The next 10,000, with `--jobs sharing` | All passed. They missed one rare branch, for which the command fails |
| The next 30,000, with `--jobs outages` | All passed, and all 91 were reached |
| 85,118,659, which failed before the fix | Passed |
| [Nine fuzzers](../docs/fuzzing.md), ten minutes each | None failed |

## Earlier runs
Newest first. Most were like those above, and every failure is listed. "The rest" is the run with only pauses of the store, the separate machines, the planted
breaches and the fuzzers. A simulator run had 110,000 seeds unless its row says otherwise. A seed does not fix the timing, so a clean repeat is no proof of a fix.

| Commit | Chaos seeds | Kept every promise | What failed | Also run | Journal |
|---|---|---|---|---|---|
| `9bea9ff` | 3201-3225 | 25 of 25 | **Simulator seed 85,118,659:** restarted monitors deposed a healthy server. **85,013,118, 85,034,260, 85,039,250, 85,096,674 and 85,131,137:** false alarms of a new rule of the judge, which `ebd84f5` corrects | 140,000 simulator seeds from 85,000,000. The rest. The simulator and the two tests of glimpses were built at `44fdaba` | [72](72-a-drain-under-a-writer.md#the-whole-check-again-at-9bea9ff) |
| `66b6b25` | 3101-3128, on one busy machine; the last two with only drains and faults of one OSD | 28 of 28 | | The pauses. 30,000 simulator seeds from 81,000,000, half of them with outages | [72](72-a-drain-under-a-writer.md) |
| `5f54c3b` | 3001-3025 | 24 of 25 | **3001:** a drain lost what was being written to a file, with EIO. **The test of `NoHiding`** found nothing | 140,000 simulator seeds from 80,000,000. The rest | [72](72-a-drain-under-a-writer.md) |
| `fa02b81`† | From 2701 to 2825 | 38 of 38 | | | [71](71-the-link-count-that-the-kernel-keeps.md) |
| `a961803`† | From 2601 to 2667 | 23 of 28 | **2607, 2623, 2624, 2627, 2646:** a mount's `unlink` got ESTALE | | [71](71-the-link-count-that-the-kernel-keeps.md) |
| `3d3dc77`† | From 2501 to 2552 | 35 of 36 | **2544:** a mount refused to `link` a file that had a name | | [71](71-the-link-count-that-the-kernel-keeps.md) |
| `18e9206` | 2301-2325; 2201 again | 24 of 26 | **2305:** readers missed early replies that were later made safe. **2316:** a mount's `link` lost its file. **The test of `NoFence`** got another verdict | Simulator from 23,000,000, and 22,074,646 again. The rest, but for the pauses | [68](68-the-check-of-the-final-code.md#part-of-it-once-more-at-18e9206) |
| `2f754e5` | 2201-2225; 2011 and 2020 again | 26 of 27 | **2201:** two `link`s waited a minute, and were told that their files were gone. **Simulator seed 22,074,646:** an import was answered before its parent had counted it | Simulator from 22,000,000, and 21,096,196 again. The rest | [68](68-the-check-of-the-final-code.md#and-again-at-2f754e5) |
| `3b55c22` | 2101-2125; 2011 and 2020 again | 27 of 27 | **Simulator seed 21,096,196:** a `stat` waited for an absent client that had no write grant | Simulator from 21,000,000. The rest | [68](68-the-check-of-the-final-code.md#the-whole-check-again-at-3b55c22) |
| `0c953bb` | 2001-2025 | 23 of 25 | **2011:** a mount read a file to its old length. **2020:** a holder was deposed 29 s after its pause | The pauses. All else was cut short, and has no result | [68](68-the-check-of-the-final-code.md#what-it-found-at-0c953bb) |
| about `3fb81fe` | 1920-1933, a debug build | 14 of 14 | | | |
| `ce59fc7` | 1500-1522 | 23 of 23 | | Simulator from 10,000,000. The pauses | [61](61-the-last-check.md) |
| `e3b1163` | 1200-1225; 1400-1423 for 60 s with 16 clients | 50 of 50 | **Simulator seed 9,075,003:** an import to a retired rank damaged its heir | Simulator from 9,000,000. The pauses, separate machines and fuzzers | [61](61-the-last-check.md) |
| `bcabeaf` | 1100-1125 | 26 of 26 | **The `peer` fuzzer:** a forged tombstone changed when it was sent on | Simulator from 8,000,000. The pauses | [61](61-the-last-check.md) |
| `7acfc2d` | 900-919 | 20 of 20 | | | |
| `374af69` | 800-829 | 28 of 30 | **811, 819:** a migration was unfinished at the audit | | [40](40-the-second-check.md) |
| `d69c050` | 705 again, 740 | 2 of 2 | | | |
| about `17b20cf` | 700-710 | 10 of 11 | **705:** a mount refused a `link`, having been shown a link count of zero | | [40](40-the-second-check.md) |
| `630a933` | 600-608 | 9 of 9 | | | |
| about `6bfb26b` | 330 again, 401-404 | 5 of 5 | **2062627248,** run again apart from those, failed once when its paused clients died with their shell. In the foreground it kept every promise | | |
| `20fc895` | 312-331 | 18 of 20 | **330,** and **2062627248** with only evictions and a full store: a mount refused a `link`. **312:** the command's inner process died after the audit | Up to here, three runs on twelve machines and the local store's power losses. **A first power loss of all twelve** had no verdict, since the nodes exited before Ceph was back | [25](25-what-chaos-found.md), [40](40-the-second-check.md) |
| about `091caf4` | 212-231 | 17 of 20 | **216:** a mount showed a failed write. **213, 217:** the search gave up; their histories pass the improved one | | [25](25-what-chaos-found.md) |
| about `d78ee8c` | 100-109 | 4 of 10 | **The 4 with mounts** got ESTALE. **104, 108:** nodes that started during a pause of the store exited | | [25](25-what-chaos-found.md) |

† The authors' own runs, on 4 cores each of one busy machine; 16, 14 and 12 of them had `--together`. "About" marks a build from just before that commit was rebased.

The load has grown, so older runs prove less. Up to `7acfc2d` it read no link counts and took no locks through mounts. Before `d662f0a` it said little about write grants or
late counts, and up to `ce59fc7` it drained no rank. Seeds 811 and 819 have two possible causes, both mended by `7acfc2d` and neither proven: `rankfs check` gave a migration
3 s, where it now waits 55, and two opposed migrations could wait for each other for ever.
