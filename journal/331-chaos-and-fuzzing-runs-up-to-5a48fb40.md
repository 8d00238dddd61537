# 331. Runs of chaos and the fuzzers up to `5a48fb40`

The guides to [chaos](../docs/chaos.md) and [fuzzing](../docs/fuzzing.md) give only their latest runs. These are the results that they had at `5a48fb40`, whole.

## Chaos
### Results
[Journal 157](157-an-outside-check-after-the-third-mends.md) has 37 runs, with 1,071 faults. They found no lost data and no wrong answer, but most failed by the limit of 250 ms for bystanders, on an overloaded machine
([I11](bug-I11-bystanders-wait-in-chaos.md)). [An older record](chaos-runs-before-the-mends.md) has the runs from before the mends, some of them with power losses on separate machines.
[Journal 158](158-an-outside-check-after-the-last-mends.md) has 31 more after the last mends, with 1,129 faults. Ten failed by that limit alone, on a starved machine.

### Planted breaches
`RANKFS_BREACH=NAME` takes a safeguard out of a debug build. The tests of that are in `crates/rankfs/tests/cluster/chaos.rs`. Most are slow, and need `--ignored`.
These were run once each at `84ce405`, and all got the verdict that they demand. The last column counts its findings.

| Breach | Promises | Verdict |
|---|---|---|
| `EagerSafe` | 1 | `Linearizable` 55 |
| `NoReplay` | 2, 3 | `Linearizable` 29 |
| `NoIntentLocks` | 2 | `Linearizable` 14 |
| `NoHiding` | 4 | `Linearizable` 9, under [`lose-changes`](66-aiming-the-load.md#a-glimpse). A twentieth test, with that fault and no breach, kept every promise |
| `NoResults` | 5, 9 | `Linearizable` 8, and others |
| `NoResolve` | 6, 14 | `Linearizable` 6, `Intact` 8 |
| `EagerReply` | 6 | `Linearizable` 12 |
| `NoRevoke` | 7, 11 | `Linearizable` 49, and others |
| `EndlessCacheLease`, `UnrecordedLapse` | 7 | `Linearizable` 74 and 64, under `miss-revokes`. With no breach that fault kept every promise |
| `IgnoredFence` | 8 | `Linearizable` 89, and others |
| `NoFence` | 8 | `Linearizable` 21, and others. The cluster may stop first, and then [no audit is possible](66-aiming-the-load.md#a-zombies-commit), so its test accepts `Checked` too |
| `NoLease` | 8 | `Linearizable` 28 |
| `EagerSync` | 10 | `Fsync` 118 |
| `SharedInodes` | 12 | `FreshInodes` 816, and others |
| `NoLocks` | 13 | `Locks` 20 |
| `NoTakeover` | 16 | `Takeover` 10, `Checked` 1 |
| `StallWithPeer` | 17 | `OtherRanks` 5 |
| `HastyEviction` | 18 | `LiveClients` 30, and others |
| `HastyTakeover` | 19 | `HealthyServers` 3; and 3 in a second test, whose only faults are those of promise 19 |

`NoReadConflicts`, `UndurableIntents` and `ShallowIntents` are noticed only with `--wandering` ([journal 141](141-an-outside-check-of-early-replies.md#chaos)).
`KernelAnswersRenames` lets two mounts both win one rename ([C1](bug-C1-two-renames-both-succeed.md)). Every run has its mounts race for one 20 times a second.

Promise 15 has no switch: its check caught the real bug of seed 104. [Journal 26](26-planted-breaches.md) and [journal 66](66-aiming-the-load.md) have earlier misses.
The suite's runs pass `--starved`, because they must pass on two busy cores. So they do not fail on promises 17, 19, 19a and 32: only runs by hand check those.

## Fuzzing
### Runs
Ten minutes each, side by side on a busy machine, at commit `84ce405`, from the corpus of earlier runs. No target failed.

| Target | Input | Inputs tried | Peak memory |
|---|---|---:|---:|
| `wire` | Frames, and every client and control message | 73,404,790 | 41 MB |
| `peer` | Messages between ranks | 57,458,323 | 45 MB |
| `journal` | A segment's frames, rows and the rank's notes | 10,657,601 | 38 MB |
| `table` | Blocks, indexes and filters | 79,530,518 | 31 MB |
| `manifest` | The manifest and the checkpointed ledger | 57,364,692 | 60 MB |
| `rows` | The namespace's keys and rows | 68,549,089 | 45 MB |
| `rank_map` | The stored map, read by a monitor that then leads | 10,108,401 | 41 MB |
| `monitor` | Beacons, gossip and requests, from every role | 966,973 | 43 MB |
| `rank` | Two sessions and a peer, on an active rank | 685,312 | 48 MB |

Before that, `peer` failed within seconds at `bcabeaf`, as told below, and all nine passed at `e3b1163`, `3b55c22`, `2f754e5`, `18e9206`, `5f54c3b` and `9bea9ff`. A run at `0c953bb` was stopped unfinished, and has no result.

### Found on the way
- A rank map with the highest version overflowed its reader ([I10](bug-I10-rank-map-fuzzer-overflows.md)). Found by `rank_map`, after the runs above.
- A forged tombstone could carry read grants, which came out in another order when it was encoded again. Found by `peer`.
- Stray bytes in an open transaction's key were ignored, so two keys could decode alike. Found by `rows`.
- A rank map whose retired ranks name each other as heirs hung whoever resolved a handle in it. Found by reading.
- The first ten minutes checked no allocation: libFuzzer's `-malloc_limit_mb` does nothing without a sanitizer, as a
  planted 500 MB allocation showed. The targets now cap their own heap, which catches it.

### What this does not show
- In an earlier run `rank` and `monitor` were still finding new code at the end. `rank` made files and got votes on transactions, but
  long valid conversations are the simulator's job.
- Notes and manifests are decoded but not applied, so a forged one with a sound checksum is not tried on a rank.
- The client is fuzzed only as far as decoding. TLS is not fuzzed at all.
