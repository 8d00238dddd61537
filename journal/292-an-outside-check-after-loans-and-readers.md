# An outside check after loans and readers

The check of [journal 249](249-an-outside-check-after-racks-and-the-lease-on-sizes.md) again, by someone who wrote none of the system. Neither the recorder nor its judge was changed.

**`cde537a9` kept every promise that was tried,** in 15 runs, 6 of them on RADOS, with 387 faults and 1,606,893 calls. But the check judges nothing of quotas, usage, repair or containers.

## Runs
A debug build on Linux 7.3, with three ranks and at times a fourth. Two ran at a time on twelve cores, while CI loaded the same machine of 32. The load is the machine's at each run's start and end.
Each command is `run RANKFS --seconds 80 --seed SEED` and the options below. With no `--store` the store is local, and with no `--faults` all the short ones are drawn. No run was repeated or left out.

| Seed | Options | Load | Faults | Calls | Verdict |
|---|---|---|---|---|---|
| 29201 | `--tuning readers_from=0` | 28, 84 | 29 | 94,058 | Kept |
| 29202 | `--faults harmless --tuning readers_from=0` | 84, 62 | 35 | 157,443 | Kept |
| 29203 |  | 62, 61 | 32 | 114,081 | Kept |
| 29204 | `--faults losses --tuning readers_from=0` | 61, 52 | 18 | 129,198 | Kept |
| 29205 | `--tuning small,witnesses=0,readers_from=0` | 52, 52 | 33 | 127,635 | Kept |
| 29206 | `--faults silence,kill-holder --tuning readers_from=0` | 52, 41 | 8 | 124,220 | Kept |
| 29207 | `--faults unreachable --seconds 50` | 41, 45 | 1 | 15,918 | Kept |
| 29208 | `--faults clients --tuning readers_from=0` | 45, 58 | 30 | 149,377 | Kept |
| 29209 | `--faults harmless --tuning small` | 58, 43 | 35 | 145,284 | Kept |
| 29211 | `--store rados --tuning readers_from=0` | 28, 62 | 28 | 89,140 | Kept |
| 29212 | `--store rados --faults harmless` | 68, 58 | 33 | 83,068 | Kept |
| 29213 | `--store rados --faults harmless --tuning small,readers_from=0` | 58, 58 | 30 | 85,623 | Kept |
| 29214 | `--store rados --faults losses,ceph` | 58, 37 | 19 | 90,752 | Kept |
| 29215 | `--store rados-ec --tuning readers_from=0` | 37, 48 | 31 | 97,090 | Kept |
| 29216 | `--store rados` | 48, 51 | 25 | 104,006 | Kept |

All 31 short kinds of fault occurred, and both long ones. In 29201, 29203, 29206, 29209, 29211, 29212, 29213 no restore was judged (promise 48), and in 29207 no open file (21).
With `readers_from=0` the readers do answer: partway through 29204, the ranks' metrics counted 21,024 such queries.

`rankfs chaos --quotas --starved --store rados --seconds 60` ran once, drew the seed 2293913807, and kept every promise. It had 111,606 calls, 34 faults, 26 takeovers and 18 migrations.

## New promises
| Promise | Does the outside check judge it? |
|---|---|
| A reader gives no answer that a change has passed | Yes, as any other answer. It does not aim at the moment between a reader's steps |
| A lent directory shows nothing old, even on a mount that is stopped or cut off | Yes, as any other look. Lending was left on, but loans were not counted |
| Quotas: usage is exact, and a count misses nothing (Q1, Q2) | No. It sets no quota. Only the run of `chaos`, the project's own test, judged these |
| Quotas: no replay, removal or accepted byte is refused, and an overshoot is bounded (Q3, Q4). EDQUOT, EXDEV and `df` | No, and neither does `chaos` |
| Usage: `du` and `find` see every answered change. `find --delete` spares what is used or changed, and prints what it removes | No. It runs neither |
| Usage: `top` names a flood, and `limit` slows a job and fails no call | No |
| Repair: it loses only what it reports, changes nothing without `--yes`, and can be run again if killed | No. It damages nothing, and never repairs |
| Containers: capabilities in a user namespace, `O_TMPFILE`, whiteouts and overlays | No |
| `.snap`, several schedules, and snapshots that outlive a drain | No. It mounts each snapshot, and removes all before a drain |

`find --delete` and `repair` destroy data by design, so they are the first that it should learn.

## A changed test
`7910733a` has the simulator's audit of quotas wait for counts to end before it walks ([journal 275](275-quotas.md)). It is still as strict. This is from reading it: no endless count was planted.

- **A count that never ends fails.** Its `Recount` row keeps `exporting` true, and `eventually` breaks a promise after 120 simulated seconds. The count after a removal had no deadline of its own before. The other counts' deadlines, 90 and 120 s, are unchanged.
- `exporting` leaves out a task that is set aside, but the simulator sets none aside in runs with quotas.
- The comparisons and their excuses are unchanged, and the rows are now also checked before the last count can mend them.
- The wait, with 5 s more that the comment does not explain, would hide from the first walk a tree that is called counted too early. The second walk still follows its count at once, and `count_back_and_forth`, which must notice `HastyCount`, asserts before the wait.

## What this does not cover
The promises that journal 249 lists as not judged are still not. The recorder's planted breaches were not run, and no later commit was checked.
