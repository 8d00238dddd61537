# 576. A record of the last code under faults

A tester (a model) that wrote none of the code recorded 2,691,631 calls through 3,686 faults in 38 runs, and judged them against [the promises](../docs/promises.md). 1,882 faults were on the local store, and 1,804 on RADOS.
Most runs were on `968c2e3c`. After the last mends it was repeated on `94cc8a2f`, with 290,923 of those calls and 405 of the faults.

- **The record shows no lost data, and one wrong answer,** which is [B2701](#a-killed-write-lands-after-its-lock-has-gone). It was found in the last runs, and [is open](bug-B2701-a-killed-write-lands-after-its-lock.md). `bec01b4e` has it too.
- **It also found** [G2700](bug-G2700-a-refused-replacement-is-refused-for-good.md), which is mended: a mount could become impossible to replace.
- **One promise was too wide.** `status` said healthy while jobs waited on a node that was itself paused or cut off. That node cannot report, and a dead node for which nobody waits is no warning, by design. The promise and the guide now say so.
- Bugs that were already open break the corners of several promises. The record did not meet them, and their cases were not run again here.

## Method
Each cluster had three ranks, three standbys, three monitors and four mounts, beside clients of the C library. Up to four faults were in force at once, while an administrator pinned, drained, took snapshots and made backups.
At the end every daemon and OSD was killed, and a new mount read everything back. Then the last backup was restored and read. Three or four clusters shared six cores of a very busy machine, so the record does not judge short waits.
Runs 112 to 115 and those on later commits used debug builds, with their assertions. The others used the release build. Upgrades began with 0.2.0, which is `751a547e`.

The recorder is a wider form of the one in [430](430-a-record-of-the-last-code.md), and is not in the repository: it is neither typed nor linted. [What was added to it](576-recorder.patch) is kept here.

| Added | What it demands |
|---|---|
| Jobs' logs: 4,187 of them | A job appends, other nodes join and follow it, and it is killed and run again anywhere. Lines are whole, come once and in order, and none follows its rerun's. In 568 the node was cut off just before the kill |
| Turns at one log | Nodes append by open descriptors while it is emptied, renamed and linked. The order is exact, unless a call took 0.9 s |
| 177 mounts that were killed under their jobs | With their packets held back, so that changes arrive late. Nothing changes once the jobs have gone, and no cached page is read once the lock has |
| 224 programs of the library, killed in the same way | Nothing changes after the first look |
| Replaced mounts | Also beside a kill or a cut, and with the new process killed. No call fails. At the end each mount must be replaceable |
| Upgrades | Beside all other faults. Daemons are put back, and killed as often as prepared. `finish` is interrupted |
| 736 backups | 33 were restored, 23 of them onto pools that had been emptied. 124 known trees were fetched. 13 more backups were killed |
| Rights and scripts | A walk from a directory goes by its new mode, owner or list. A file that is a script and a program in turn runs as the latest |

There were also 4,641 pins, 34 drains and 253 snapshots.

**Excuses.** A mount that is killed or evicted may fail calls and lose what it had not synced, and a full store may refuse them. That excused 1,110 answers whose right value was known.
106 times a look at a killed job's log lacked its last lines, after another node had waited a second or beside a full store, as promise 28 allows. An old descriptor was behind 11 times, beside a pause or a long wait. 5 killed jobs stayed over 3 s, which was not traced.

## The judge can fail
| Planted | Caught |
|---|---|
| `UnrecalledLog` | 31 times |
| `LinesAfterARerun` | Not at first, since the faults seldom cut a node off just as its job was killed. The job now does that itself: 3 times |
| `UncountedLook` | Twice |
| The keeper is killed with its mount | Cached pages 17 times, and late changes 13 times. The late changes showed only once some jobs made new names |
| `StartsUnderAnIdleLock` | 114 times, among other errors |
| `UnguardedQuestion`, `CommitTakesNoLock`, and `NoLocks` with only the jobs on programs | **Missed,** in one run of 20 s each. Probably because no job opens a file before it is executable, or looks between a question and its answer |
| 22 kinds of doctored answer, for logs, the keeper, looks and backups | All |

An upgrade with `NewestTooSoon` planted **passed,** and why was not traced. Replacements have no planted breach here. The judge of both failed on G2700, twice.

## Faults
| Kind | Local store | RADOS |
|---|---|---|
| A daemon is upgraded or put back, or `upgrade finish` runs | 41 | 59 |
| A mount is replaced | 196 | 98 |
| A replacement is refused, or its new process killed | 86 | 97 |
| A mount is killed or evicted | 55 | 50 |
| A mount is paused, cut off or deaf | 159 | 144 |
| Connections are reset, or lose packets | 197 | 215 |
| The store is slow, stalled or full, or an OSD is killed or paused | 108 | 169 |
| A live segment of a journal is removed | 18 | 18 |
| Monitors or a standby are killed, paused or cut off | 149 | 194 |
| Every daemon is killed | 11 | 13 |
| A holder is killed, alone or with others | 484 | 403 |
| A holder is restarted, handed over or failed | 192 | 160 |
| A holder is paused, cut off or deaf | 186 | 184 |
| **All** | **1,882** | **1,804** |

The killed mounts and programs of the table above are not counted here.

## Runs
A seed that stands twice was run again after the recorder or the program had been mended. For a while one job's cut of its own node lasted until that job had ended. That never came if the job was already exiting, or came only after an eviction if a holder had died with its witness ([G28](bug-G28-a-holder-dies-with-its-witness.md)). Both waits are documented, so the cut now ends after 8 s.

| Seed | Commit | Store | Load | Calls | Faults | Result |
|---|---|---|---|---|---|---|
| 101 | `968c2e3c` | local | Logs, killed mounts and programs, backups | 78,262 | 69 | Passed |
| 102 | `968c2e3c` | local | Killed jobs, programs, contents, logs | 99,498 | 64 | Not judged whole: the tester had overwritten the library under two workers |
| 102 | `968c2e3c` | local | The same again | 57,722 | 61 | Passed |
| 103 | `968c2e3c` | RADOS | Logs, contents, SQLite, killed mounts | 60,949 | 84 | One finding, the recorder's: it renamed a file that a full store had refused to make |
| 104 | `968c2e3c` | local | **Upgrade.** Trees, races, locks, logs | 216,576 | 98 | Passed |
| 105 | `968c2e3c` | local | Logs, beside faults of mounts | 140,778 | 75 | Passed |
| 106 | `968c2e3c` | local | Quotas, seals, purges, `.snap`, backups | 20,680 | 92 | Passed |
| 107 | `968c2e3c` | RADOS | **Upgrade.** Trees, contents, killed jobs | 90,877 | 138 | Passed |
| 108 | `968c2e3c` | local | Contents, locks, SQLite | 31,866 | 87 | Passed |
| 109 | `968c2e3c` | RADOS | Trees, logs, killed mounts and programs | 123,414 | 156 | Passed |
| 110 | `968c2e3c` | local | Trees; small caches | 47,041 | 92 | Passed |
| 111 | `968c2e3c` | RADOS | Contents; an erasure-coded pool | 32,491 | 200 | Passed |
| 112 | `968c2e3c` | local | Contents, programs, seals; mostly replacements | 97,675 | 82 | Passed |
| 113 | `968c2e3c` | RADOS | **Upgrade.** Quotas, seals, purges, backups | 3,762 | 219 | **Failed: G2700** |
| 114 | `968c2e3c` | local | Logs and contents; a full store | 61,901 | 87 | The recorder's cut never ended |
| 114 | `968c2e3c` | local | The same | 57,534 | 88 | The same, and an eviction in that cut |
| 114 | `968c2e3c` | local | The same, with a cut of 8 s at most | 46,211 | 95 | Passed |
| 115 | `968c2e3c` | RADOS | Logs and locks; no witness | 87,943 | 173 | Evictions in the recorder's cut, after 45 s |
| 115 | `968c2e3c` | RADOS | The same, with a cut of 8 s at most | 81,916 | 176 | **Failed: G2700** |
| 116 | `968c2e3c` | RADOS | Trees, rights, scripts, purges | 76,432 | 148 | The recorder's cut never ended |
| 116 | `968c2e3c` | RADOS | The same, with a cut of 8 s at most | 79,313 | 150 | Passed |
| 117 | `968c2e3c` | local | Races, limits, logs; all is deleted in the end | 123,751 | 157 | Passed |
| 118 | `968c2e3c` | local | Contents, seals, purges; all is deleted in the end | 86,948 | 91 | Passed |
| 119 | `968c2e3c` | local | Contents; replacements beside kills and cuts | 89,787 | 119 | Passed |
| 121 | `968c2e3c` | local | Logs and programs; silences of 52 s | 72,608 | 15 | **Failed:** `status` was healthy beside a silent node's wait |
| 122 | `968c2e3c` | RADOS | Logs and programs; Ceph away for minutes | 19,537 | 2 | Passed |
| 131 | `22b82c66` | local | Rights, scripts | 25,381 | 50 | Passed |
| 132 | `22b82c66` | local | The same, with no fault | 30,431 | 0 | Passed |
| 133 | `22b82c66` | local | Rights, logs | 58,069 | 83 | Passed |
| 134 | `b4067011` | local | Rights, logs, trees | 73,420 | 89 | Passed |
| 115 | `666af298` | RADOS | As for seed 115, with G2700's mend | 121,728 | 174 | Passed |
| 135 | `b4067011` | local | Rights, logs, backups | 106,207 | 67 | Passed |
| 201 | `94cc8a2f` | RADOS | **Upgrade.** Trees, logs, rights, programs, backups | 82,767 | 117 | Passed |
| 202 | `94cc8a2f` | local | Logs, rights, scripts, killed mounts and programs, backups | 65,158 | 70 | Passed |
| 203 | `94cc8a2f` | local | **Upgrade.** Contents, SQLite, locks, programs | 42,326 | 94 | **Failed: B2701** |
| 204 | `94cc8a2f` | RADOS | Logs, quotas, seals, purges, killed jobs and mounts | 33,467 | 67 | Passed |
| 205 | `94cc8a2f` | local | Races, locks, shared logs, limits, listings | 26,204 | 57 | Passed |
| 206 | `94cc8a2f` | local | Record locks, with no fault | 41,001 | 0 | Passed |

## Other suites
| Suite | `968c2e3c` | `94cc8a2f` |
|---|---|---|
| The first outside check, unchanged: local store; RADOS | Passed, with 31 and 30 faults | Passed, with 29 and 25 |
| pjdfstest, while a holder is killed and the mount replaced | All 8,798 pass, through 45 kills and 55 replacements | The same, through 49 and 43 |
| fsx, likewise | 225,432 operations, clean | 50,437, clean |
| `STALL=1 scripts/races`, all 16 shapes | Passed. One `sendfile` showed zeros beside a truncation, which it allows (B6) | Passed |
| `rankfs-differential --replace`, with takeovers and moves but no pauses | 29,415 calls agreed | 22,077 agreed |
| `examples/variant-calling/through-faults --store rados` | All 1,279 variants right, through 128 kills | Not run |

## A killed write lands after its lock has gone
In seed 203 a job was killed inside a `pwrite` of a counter, under a lock. A quarter of a second after it had gone, another node took the lock and read the old value. Then the first node read the new one, which stayed.
The first scripts did not reproduce it, in 600 kills of jobs that unlocked after each write, nor with no mapping. It takes a kill while the write is under way, and a shared mapping of that page on the job's own node.

A job that wrote in a loop was then killed 30 times. With such a mapping, the two nodes read different values under their locks 7 and 10 times on `94cc8a2f`, and 5 times on `bec01b4e`. With none, they never did.
The kernel puts the bytes in its page before the mount hears of the write, and a mapped page keeps them. The next store to that page then commits them. That this was the cause in the record is likely, and not proved.
A stale mapping on the other node was suspected too, as was the replacement that had just ended.

## Verdicts
"Checks" counts answers, excused ones too, in all runs and then in those on `94cc8a2f`. A probe is one staged try, on `94cc8a2f` unless it says otherwise. Which promise an open bug breaks is the tester's reading of the known issues.

| # | Promise | Verdict | Checks | Last commit | Open bugs, or how far it was judged |
|---|---|---|---|---|---|
| 1 | Safe changes survive | Held | 10,510 | 646 |  |
| 2 | Answered changes are kept | Held | 104,419 | 8,923 |  |
| 3, 3a | A loss is reported, and stops only that client | Held | 720 | 16 |  |
| 4 | Nothing unsafe is seen | Held | 376,019 | 46,181 |  |
| 5 | At most once | Held | 101,751 | 9,216 |  |
| 6 | All or nothing | Held; **open bugs** | 25,016 | 3,405 | C94 |
| 7 | Names and attributes are current | Held; **open bugs** | 206,657 | 24,547 | C6, C15, C33, C63, C180, C186, C2521, D18 |
| 8 | A deposed server is harmless | Held | 222,953 | 27,023 |  |
| 9 | Calls wait, and do not fail | Held; **open bugs** | 2,212,598 | 223,293 | B45, C160, H13 |
| 10, 10a | `fsync`, and the order of steps | Held | 2,272 | 32 |  |
| 11, 20 | Closed bytes and the length are seen | Held | 237,334 | 29,926 |  |
| 12 | Inode numbers | Held | 46,928 | 5,447 |  |
| 13, 29, T3 | Locks | **Broken** | 58,200 | 13,900 | B2701, once in the record. Also C14, C1030 |
| 14 | Moves change nothing | Held | 477 | 18 | Counts drains and pins |
| 15 | No crash | Held; **open bugs** | 3,686 | 405 | G23; A108 for a program of the library |
| 16 | Answers within 60 s | Held | 2,675,493 | 289,081 | Of the last fault |
| 17, 32 | Other ranks serve | Held; **open bugs** | 5,778 | 1,475 | D16, G39, G1705. Judged by 10 s, and not by 250 ms |
| 18 | No needless eviction | Held | 352,720 | 34,617 |  |
| 19 | Nobody is deposed needlessly | Held in a probe; **open bugs** |  |  | G27, G533, G2600. Monitors were killed and paused, and all OSDs paused for 4 s. No clock jumped |
| 19a | `status` is honest | **Was broken** | 615 | 44 | It was false for a silent node's own jobs, and now says so |
| 21 | Synced or seen bytes survive | Held | 376,019 | 46,181 |  |
| 22 | Only true bytes | Held; **open bugs** | 423,747 | 39,589 | B2701, B6, B310, B380 |
| 23 | Writers do not undo each other | Held; **open bugs** | 152,088 | 19,152 | B24, B44 |
| 24 | Appends | Held; **open bugs** | 244,900 | 15,795 | B5, B12, B88 |
| 24a | A job's own log | Held | 25,893 | 2,180 | "About a second" was judged by 3 s, away from faults |
| 25 | A full store drops nothing | Held | 2,212,598 | 223,293 | In the runs with a full store |
| 26 | Lost bytes fail their descriptor | Held | 720 | 16 | Only for evictions |
| 27 | Mapped stores | Held | 154,292 | 19,400 |  |
| 28 | A killed job and its rerun | **Broken** | 51,036 | 12,556 | B2701. Also A140 |
| 28a, 29b | The keeper | Held; **open bugs** | 843 | 66 | A1014 and A1103, if the keeper is killed too |
| 28b | A killed program undoes nothing that was seen | Held | 434 | 83 |  |
| 29a | Running programs | Held | 11,564 | 2,478 | With no excuse for faults or moves, which the last recorder had |
| 30 | Open files stay whole | Held | 54,899 | 6,065 |  |
| 30a | Small files | Held | 104,419 | 8,923 | The bytes, and not the wait |
| 31, H4 | Blocks go, and none early | Held; **open bugs** | 447 | 17 | A53, F23, H5. 4 runs ended by deleting all, and left no block |
| S1 | A sealed tree stays | Held | 342 | 18 |  |
| S2 | Wholly sealed or free | Held | 170 | 9 |  |
| S3, S4, S6 | Who can seal, and permanent names | Held in a probe |  |  | S3 and S6 through a takeover |
| S5 | A removed tree | Held | 112 | 6 |  |
| S7 | A swapped link | Held in a probe |  |  | In the pipeline, on `968c2e3c` |
| H1 | A snapshot is one instant | Held | 3,947 | 152 |  |
| H2, H5 | It stays, and refuses changes | Held | 1,493 | 104 |  |
| H3 | Its pause | Held in a probe |  |  | No change took over 0.25 s beside eight snapshots, with no fault |
| H6 | A restore, also onto empty pools | Held | 5,090 | 648 | Neither `--exclude`, S3 nor `--metadata-only` was tried |
| H7 | Killed backups, and `--fetch` | Held | 201 | 15 |  |
| U1 | Upgrades | Held | 151 | 49 | Counts steps. All other promises were judged meanwhile |
| U2 | Replacing a mount | **Was broken** | 333 | 35 | G2700, which is mended |
| U3 | Old stores open | Held | 151 | 49 | Only 0.2.0's |
| Q1, Q2 | Usage | Held | 33 | 2 |  |
| Q3 | What a quota never refuses | Held in a probe |  |  |  |
| Q4 | Overshoot | Held | 20 | 1 | Only away from faults. A probe's writer was refused after 2 s |
| T1 | Open descriptors see changes | Held | 2,424 | 268 |  |
| T2 | Cached names | Held | 33,552 | 3,155 |  |
| T4 | Waiters' order | Held in a probe; **open bugs** |  |  | C651 |
| T5 | Purges | Held | 176 | 8 |  |
| T6 | Limits | Held; **open bugs** | 1,902 | 713 | C640 |
| T7, T9 | Repair, and damage | Held in a probe |  |  | Only a lost segment, on `968c2e3c` |
| T8 | `du` and `find` | Held | 66 | 4 |  |
| T10 | Credentials | Held in a probe; **open bugs** |  |  | H23, H1520. A path, reading only, and a revocation. One mount of each run was confined |

## Two events of an earlier study
**A rank did not start after a segment of its journal was removed on a full store,** in one run of seven on `bec01b4e`, and `status` had not named the loss. The script removed the last segment of over 200 bytes. In six new runs the journal had always just rolled over, and the live segment had 261 to 681 bytes. So a little less makes it remove the one before.
Removing that one on purpose gave the same event, on `bec01b4e` and `968c2e3c`. It is damage, and is treated rightly. The holder does not read that segment again, so `status` is silent. `check` names it, a repair loses nothing while the holder lives, and after a restart the rank refuses to start and names the object.

**A standby ended by SIGKILL with no fault on record.** That is still not explained, and its record is gone. No daemon or mount of `bec01b4e` sends that signal to anybody, so it came from the recorder or from outside, as from the OOM killer.
One way was found in the recorder: it killed OSDs by the number in an old file, and numbers come round within a run. It now checks the name first, and notes every signal that it sends. In these runs no number was stale, and no daemon ended by itself.

## Trying the mends
These are the mends of the mount's and the library's wrong answers.

| Mend | Try | Result |
|---|---|---|
| A directory's new rights ([C2521](bug-C2521-an-old-mode-refuses-a-walk.md)), and a script's first line (B2424) | The two jobs above, under faults. The parent's rank was killed in one probe | No wrong answer, and no walk of the probe took over 20 ms. The jobs also passed on `968c2e3c`, so they guard against harm, and do not show the mends |
| A closed file's new rights (C2760) | Another node changes its mode, and a user reaches it in six ways | 13 wrong answers in 3,735 calls on `968c2e3c`, and none in 2,381 on `94cc8a2f` |
| G2700 | Its script, and seed 115 again | Mended |
| The library reads the revocations, and `exit` waits for librados (H1520, A108) | Eleven shapes of `fork`, `exit`, `pthread_exit` and `atexit`, on RADOS | Ten held. An `exit` on another thread during `rankfs_connect` crashed 10 of 90 programs, and 57 of 300 after a first mend, against none of 300 on `968c2e3c`. So the library reads no revocations after all, and none of 150 crashed on `94cc8a2f` |
| `-o hide_groups` (C2681), and a bound file's refusal (H1415) | Only H1415 was read, and neither was tried | |
