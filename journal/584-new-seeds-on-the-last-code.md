# 584. New seeds on the last code

**The goal was 100,000 new seeds on the last code. It was missed:** 8,900 ran on the last commit of code, `94cc8a2f`, and 66,600 in all on the five builds from `968c2e3c` to that.
A seed takes 0.15 to 1.5 s of a core, 0.47 on average, so 100,000 need 13 core-hours. They had two hours of what a machine at a load of 100 to 200 could spare.

One failed, and that was [I2684](bug-I2684-a-seed-with-a-spoilt-opening.md) again, a mistake of the judge's. It passes with the mend.

| Workload | `968c2e3c` | The same, with I2684 mended | `99673e66` | `03e97fb6` | `94cc8a2f` |
|---|--:|--:|--:|--:|--:|
| `mixed` | 975 | 950 | 50 | 775 | 425 |
| `sharing` | 975 | 950 | 50 | 800 | 425 |
| `outages` | 975 | 950 | 50 | 750 | 425 |
| `store-limits` | 975 | 950 | 50 | 775 | 425 |
| `zombies` | 950 | 975 | 50 | 775 | 425 |
| `leases` | 950 | 975 | 50 | 775 | 425 |
| `large` | 950 | 975 | 50 | 750 | 425 |
| `contents` | 950 | 975 | 50 | 975 | 425 |
| `hostile` | 950 | 975 | 50 | 775 | 425 |
| `little-memory` | 950 | 975 | 50 | 775 | 425 |
| `sealing` | 950 | 950 | 50 | 800 | 425 |
| `witnesses` | 950 | 950 | 50 | 800 | 425 |
| `snapshots` | 950 | 950 | 50 | 750 | 425 |
| `intents` | 950 | 950 | 25 | 825 | 400 |
| `acls` | 950 | 950 | 25 | 800 | 425 |
| `order` | 925 | 975 | 25 | 775 | 425 |
| `appeals` | 925 | 975 | 25 | 775 | 425 |
| `racks` | 900 | 950 | 50 | 775 | 425 |
| `readers` | 925 | 950 | 50 | 800 | 425 |
| `quotas` | 925 | 900 | 50 | 775 | 425 |
| `logs` | 925 | 950 | 50 | 975 | 425 |
| **All** | **19,875** | **20,100** | **950** | **16,775** | **8,900** |
| Failed | 1 | 0 | 0 | 0 | 0 |

Each workload ran seeds from 800,000 and from 900,000 up, and `contents` and `logs` also 200 from 1,000,000. No seed of a workload is counted twice. Batches of 25 that were cut short are not counted.
Those that passed made 48,838,562 calls, through 244,812 takeovers and 16,727 evictions.

## Trying to make them quicker
A build with `opt-level = 3`, thin LTO and the processor's own instructions took 2.86 s for ten seeds, and the tests' build 2.82. The profile is flat. Its largest single part, 15%, is status being written and read as JSON.

## The fuzzers
They were not run on this code. Their last run was `scripts/fuzz 120` at `42863bf4`, from an empty corpus, on one core of a busy machine. None failed. [Journal 331](331-chaos-and-fuzzing-runs-up-to-5a48fb40.md#found-on-the-way) has the bugs that they found before.

| Target | Input | Inputs tried | Peak memory |
|---|---|---:|---:|
| `wire` | Frames, and every client and control message | 15,469,673 | 57 MB |
| `peer` | Messages between ranks | 20,556,847 | 57 MB |
| `journal` | A segment's frames, rows and the rank's notes | 3,644,636 | 57 MB |
| `table` | Blocks, indexes and filters | 15,003,012 | 57 MB |
| `manifest` | The manifest and the checkpointed ledger | 7,928,362 | 58 MB |
| `rows` | The namespace's keys and rows | 14,912,316 | 57 MB |
| `rank_map` | The stored map, read by a monitor that then leads | 828,270 | 57 MB |
| `monitor` | Beacons, gossip and requests, from every role | 864,077 | 57 MB |
| `rank` | Two sessions and a peer, on an active rank | 257,881 | 57 MB |

The guide to chaos had one run as its latest: `rankfs chaos --quotas --starved --store rados --seconds 60` at `cde537a9`, on 12 shared cores. Every promise was kept, in 34 faults and 111,606 calls.
