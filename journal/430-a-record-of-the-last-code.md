# 430. A record of `610ec804` under faults

A tester (a model) that wrote none of the code recorded 579,212 calls through 1,367 faults in 14 runs, and judged them with its own checker. Three runs, with 452 faults, were on RADOS. The first outside check also ran unchanged on each store, with 76 faults more, and passed.

- **The record shows no lost data, and one kind of wrong answer.** Three times a program started while another node had it open for writing. Each time that node was cut off around a takeover, which fits what is left of [B2103](bug-B2103-half-a-program-is-started.md).
- Of 105 promises, 55 held in the record and 23 in a probe, some only in the part that was judged. 26 are broken by bugs that were known, and one was not judged.
- Before this, on `52e42752`, the tester found [G2100](bug-G2100-two-kills-set-a-harmless-change-aside.md), B2103 and [B2105](bug-B2105-an-appellants-program-is-overwritten.md). Its three cases for them pass now, as do their controls. One run there found a quota's usage too high a minute after the load. Killed clients had been left unevicted, which probably explains it: two like runs that evicted them passed.

## Method
Each cluster had three ranks, three standbys, three monitors and four mounts, beside clients of the C library, all as unchanged processes of a debug build. Up to four faults were in force at once, while an administrator pinned, drained, took snapshots and made backups. At the end every daemon and OSD was killed, and a new mount read everything back.
Four clusters ran side by side on twelve cores of a busy machine, so the record does not judge short waits.

The recorder is that of [428](428-a-record-after-the-first-mends.md), widened. It now judges credentials, evictions of the library, swapped versions, permanent names, killed removers, exact quotas and the order of waiters. It demands every synced file back even from a mount that was killed or evicted, and can drain any rank but 0 to any other.

The logs show 1,125 takeovers, counting those of each run's start and end. In 75 a witness's tail had records, and in 462 no witness had it. 18 mounts stopped after a loss. There were 1,567 pins, 63 drains, 104 snapshots, 17 backups and 6 restores.

**Excuses.** A mount that is killed or evicted may fail calls and lose what it had not synced, and a full store may refuse them. That excused 331 answers whose right value was known. 17 queues for a lock lost their order beside a fault, which was put down to C651 and not traced. An old descriptor was behind 3 times, beside a pause or a long wait, and one killed job stayed over 3 s. Before it judges quotas and space, the recorder evicts clients whose processes have gone.

**The judge can fail.** On this build it caught the planted breaches `NoRevoke`, `NoLocks`, `ForgottenQuotas` and `NoResults`, whose run also hung and was ended by hand. It also caught 51 kinds of doctored answer in the control's record. One more, a healthy `status` beside a long wait, needs a record with such a wait, and was caught in one of `52e42752`.
On that older build it caught `NoReplay`, and `NoResults` only with faults that reset connections. It caught `EagerSync` in one run of three, the only one with the new job of syncs, and missed `OnlyTheFirstRelayedPart` in its one run. So its hold on those two is weak.

## Faults
Faults that found no free node, and orders that Ceph refused, are not counted.

| Kind | Local store | RADOS |
|---|---|---|
| A holder is killed, alone or with its witness, a successor or another holder | 201 | 107 |
| The same with its journal stalled, or a mount paused or cut off | 68 | 22 |
| The same, and a mount then reaches only the monitors | 45 | 12 |
| A holder is killed with the standbys | 46 | 18 |
| Every daemon is killed | 3 | 4 |
| Restarts, handovers and `rank fail` | 95 | 33 |
| A holder is paused, or stutters | 54 | 18 |
| A holder is cut off from some or all, or is deaf | 47 | 28 |
| A standby is killed, paused or cut off | 32 | 11 |
| One to three monitors are killed, paused or cut off | 45 | 28 |
| Connections are reset, or lose packets | 111 | 53 |
| A mount is paused, cut off or deaf | 70 | 38 |
| A mount is killed or evicted | 58 | 13 |
| The store is slow, stalls, or fails one process's calls | 33 | 26 |
| The store is full | 7 | 3 |
| Ceph: a daemon is killed or paused, `osd pause`, blocklisting | 0 | 38 |
| **All** | **915** | **452** |

## Runs
None was repeated.

| Seed | Store | Load | Calls | Faults | Result |
|---|---|---|---|---|---|
| 101 | local | Trees, races, locks, logs, syncs | 72,535 | 125 | Passed |
| 102 | local | Quotas, `.snap`, seals, purges, nameless files | 26,202 | 132 | Passed |
| 103 | local | Trees and syncs; no witness, small caches, any rank drained | 113,561 | 140 | Passed |
| 104 | local | Contents, SQLite, killed jobs; readers on, any rank drained | 38,043 | 115 | Passed |
| 105 | local | Trees; only monitors fail | 34,554 | 7 | Passed |
| 106 | local | Credentials, versions, imports, programs, limits | 8,187 | 111 | **Failed:** 3 times B2103 |
| 107 | local | Contents; evictions and a full store | 64,111 | 140 | Passed |
| 108 | local | Syncs; mounts are killed and evicted | 46,499 | 125 | Passed |
| 109 | local | Trees and contents; faults of up to a minute | 59,294 | 18 | Passed |
| 110 | local | Trees; only a very slow store | 4,203 | 2 | Passed |
| 111 | RADOS | Trees, races, locks, logs, syncs | 45,414 | 149 | Passed |
| 112 | RADOS | Contents; evictions and full pools | 31,090 | 148 | Passed |
| 113 | RADOS, erasure-coded | Quotas, seals, credentials; any rank drained | 16,788 | 155 | Passed |
| 114 | local | The control, with no fault | 18,731 | 0 | Passed |
| 201 | local | The first outside check, unchanged | 65,126 | 38 | Passed |
| 202 | RADOS | The same | 50,887 | 38 | Passed |

Beside them ran 11 probes of the tester's own and 41 of the project's cases, and all passed. So did `chaos hostile` and `bench double-failure`. `bench storm` on three cores was still making its files when it was ended after 170 s, and was run again on twelve: see promise 35.
63 cases of open bugs ran too. 61 failed as expected, and those of B8 and C160, which are races, passed. The open cases that are run by hand, and those of I11 and E1509, were left out.

## Verdicts
The numbers are those of the outside check's list, and not those of [the promises](../docs/promises.md). "Checks" counts answers in the 14 runs, excused ones too. **A broken promise held in all its checks, but for B2103.** What breaks it is an open bug whose case failed on this build. Which promise a bug breaks is the tester's reading, and a bug with no such case is not listed.

| | Promise | Verdict | Checks | Bugs, or how far it was judged |
|---|---|---|---|---|
| 1 | Synced changes survive | Held in the record | 23,793 |  |
| 2 | Answered changes are kept | Held in the record | 50,812 |  |
| 3 | At most once | Held in the record | 53,407 |  |
| 4 | What was seen stays | Held in the record | 175,629 |  |
| 5 | A client that loses something stops | Held in the record | 246 |  |
| 6 | A deposed server is harmless | Held in the record | 115,584 |  |
| 7 | Inode numbers | Held in the record | 22,907 |  |
| 8 | Whole after a kill of all | Held in the record | 311 |  |
| 9 | Names are current | **Broken** | 100,836 | C6, C15, C63, C180, C186 |
| 10 | Attributes are current | **Broken** | 30,008 | C33, D18 |
| 11 | So are extended attributes and links | **Broken** | 34,862 | C181 |
| 12 | Listings | Held in the record | 28,574 |  |
| 13 | All or nothing | Held in the record | 21,649 | C94's case was not run |
| 14 | One winner | Held in the record | 6,609 |  |
| 15 | POSIX's results | **Broken** | 358,290 | B45, B63, B1033, C34, C37, C38, C60, C92, C1419 |
| 16 | Permissions | **Broken** | 57,695 | C30, H13, H1415 |
| 17 | Closed bytes, and one's own, are seen | **Broken** | 87,642 | B2006 |
| 18 | Only true bytes | **Broken** | 162,624 | B310, B380 |
| 19 | Writers do not undo each other | **Broken** | 59,952 | B21, B24, B44 |
| 20 | Appends | **Broken** | 76,976 | B5, B12, B88 |
| 21 | Open files stay whole | Held in the record | 26,358 |  |
| 22 | Mapped stores | Held in the record | 60,614 |  |
| 23 | Killed jobs | **Broken** | 10,685 | A140 |
| 24 | Locks | **Broken** | 15,982 | A1014, C14, C1030 |
| 25 | No block goes early, and the rest go | **Broken** | 127 | A53 |
| 26 | Answers within 60 s | Held in the record | 555,546 | The longest call took 57 s, amid faults |
| 27 | Other ranks serve | **Broken** | 5,458 | G1705. With rank 0 down, a probe's longest call took 0.08 s |
| 28 | No needless eviction | Held in the record | 127,738 |  |
| 29 | No crash | Held in the record | 1,368 | G23's open case was not run |
| 30 | Monitors and a slow store depose nobody | Held in the record | 9 | No jump of a clock |
| 31 | A silent client costs about 1 s | Held in a probe |  | 1.11 s at most in five. Not after a takeover |
| 32 | `status` is honest | Held in the record | 215 |  |
| 33 | A waiting process can be killed | **Broken** | 1,289 | A37, B29, B30 |
| 34 | A holder yields to a better standby | Held in a probe |  | Two cases |
| 35 | The brief's three failures | Held in a probe |  | In part. The double failure stalled calls for 13.5 s, with nobody evicted. A storm of 6,000 clients stalled them for 3.5 s. The long journal was not run |
| 36 | The brief's scale | Not judged |  | It needs many machines |
| 37 | Bounds | Held in the record | 56 | Only a mount's memory: 298 MiB at most |
| 38 | Moves change nothing | Held in the record | 207 | Pins and drains. The balancer's splits were not judged |
| 39 | Restarts fail no call | Held in the record | 127,738 |  |
| 40 | `check` invents nothing | Held in the record | 57 |  |
| 41 | Damage is named | Held in a probe |  | Three cases |
| 42 | An import of names is whole or absent | Held in the record | 80 |  |
| 43 | Foreign stores and unknown settings are refused | Held in a probe |  | Three cases and a probe |
| 44 | A snapshot is one instant | Held in the record | 1,763 |  |
| 45 | It stays so | Held in the record | 421 |  |
| 46 | It holds changes up for 250 ms at most | Held in a probe |  | 0.04 s beside 20 snapshots |
| 47 | Its removal frees space | **Broken** | 7 | F23. Schedules were not judged |
| 48 | A restore gives the backup | Held in the record | 138 |  |
| 49 | A sealed tree does not change | Held in the record | 174 |  |
| 50 | It is wholly sealed or free | Held in the record | 87 |  |
| 51 | A writer stops a seal | Held in the record | 27 |  |
| 52 | A removed tree stays while held | Held in the record | 58 |  |
| 53 | Permanent names | Held in the record | 912 |  |
| 54 | A confined credential | **Broken** | 604 | H23 |
| 55 | Read-only and squashed ones | Held in the record | 1,359 |  |
| 56 | A revoked one | **Broken** | 104 | H1520 |
| 57 | No client takes another role | Held in a probe |  | Only roles, and the hostile client of P59 |
| 58 | Blocks are encrypted and verified | Held in a probe |  | On the local store. Not Ceph's keys |
| 59 | A hostile client's cost | Held in a probe |  | `chaos hostile --starved` for 40 s: a server grew by 196 MiB. Time was not judged |
| 60 | The library's calls | Held in the record | 9,872 |  |
| 61 | The library after a loss or a fork | Held in the record | 224 |  |
| 62 | No fault costs a right answer | **Broken** | 168,510 | B2103 in the record; B24 |
| 63 | A node with an empty disk catches up | Held in the record |  | Daemons have no disk, so this is every restart |
| 64 | A prefix survives | Held in the record | 1,393 |  |
| 65 | `fsync` covers earlier steps | Held in the record | 17,957 |  |
| 66 | Deposits | Held in a probe |  | Three cases. The 100 ms were not timed |
| 67 | A fatal request is set aside | Held in a probe |  | One case. G23's open one was not run |
| 68 | A silence costs 2 s | Held in a probe |  | Only a holder, with little load: 1.19 s. Silent racks cost 2.5 s at most |
| 69 | A silent OSD is marked down | Held in a probe |  | Two cases, which do not time it. Jobs waited 8 s in one |
| 70 | Racks | Held in a probe |  | Two cases |
| 71 | A limping holder is replaced | Held in a probe |  | After 5 s |
| 72 | Ranks serve without monitors | Held in the record | 7 |  |
| 73 | Monitors can move | Held in a probe |  | All three moved under a job. No stray one |
| 74 | A full store drops nothing | Held in the record | 1,014 | And three cases |
| 75 | `syncfs` waits | Held in the record | 4,163 | And two cases |
| 76 | `mount --state` | Held in the record | 38 |  |
| 77 | A new mount evicts a killed one | Held in the record | 13 |  |
| 78 | Open descriptors see changes | Held in the record | 725 |  |
| 79 | Lent names are current | Held in the record | 9,281 |  |
| 80 | Waiters' order, and deadlocks | **Broken** | 207 | C651, C1007 |
| 81 | ETXTBSY | **Broken** | 243 | B2103, 3 times in the record |
| 82 | Databases | Held in the record | 1,141 | And two cases |
| 83 | Access lists | Held in the record | 9,281 |  |
| 84 | Times of access | **Broken** | 302 | C360 |
| 85 | Holes | Held in the record | 358 |  |
| 86 | `O_TMPFILE` and overlays | **Broken** | 684 | C581 |
| 87 | Encrypted, mutual connections | Held in a probe |  | A name was hidden, a foreign credential refused, and keys were 600. Not Ceph's traffic |
| 88 | `client evict` | Held in the record | 165 |  |
| 89 | `blocked`, the page and metrics | Held in a probe |  | Not the alerts |
| 90 | `.snap` | **Broken** | 89 | F1409 |
| 91 | Kept backups | Held in a probe |  | Two cases |
| 92 | A swapped link | Held in the record | 2,316 |  |
| 93 | `repair` loses only what it reports | Held in a probe |  | Two cases |
| 94 | It loses nothing that has a copy | Held in a probe |  | Three cases |
| 95 | An import of a tree | Held in the record | 316 | Only names and contents |
| 96 | Its rerun | Held in the record | 24 |  |
| 97 | Older stores | Held in a probe |  | Three cases |
| 98 | The guides | Held in a probe |  | Only the kill in "Try it", and 65 commands' `--help` |
| 99 | Usage is exact at rest | Held in the record | 26 | Once dead clients were evicted |
| 100 | Quotas refuse | Held in the record | 1,287 | Only of files |
| 101 | Overshoot | Held in the record | 1,204 | Only files on one rank |
| 102 | `du` and `find` | Held in the record | 52 |  |
| 103 | `find --delete` | **Broken** | 102 | A1328 |
| 104 | Limits | **Broken** | 1,834 | C640 |
| 105 | The health check | **Broken** |  | E1301. Two other cases passed |
