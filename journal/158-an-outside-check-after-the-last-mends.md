# An outside check after the last mends

The check of [journal 157](157-an-outside-check-after-the-third-mends.md) again, against the same 61 promises, by someone who wrote none of the system and mended none of it.
**O** is the recorder from outside this repository, unchanged. **X** is [`rankfs chaos`](../docs/chaos.md), with `--job-scale 10`.

O made 29 runs with 954 faults and 2,784,728 calls. X made 31, with 1,129 faults and 4,601,149 calls, not counting those on file contents.
**30 promises are broken, at least in a corner, 19 held in these runs, 6 held only in tests, and 6 were not checked.**
No run lost data that was owed, showed a wrong byte or name, hung, or crashed a daemon. **One found a wrong answer that was not known:** on a full store, the C library's `stat` lacked a write that it had accepted. That is [B91](bug-B91-the-librarys-stat-misses-a-refused-write.md), which has been mended since.
Two more runs of O failed by errors that the promises allow, and 10 of X by their limit of 250 ms for bystanders. Of the 180 original cases, 175 passed.

## Runs
Lightly optimised debug builds, on one machine of 32 cores, with the local store on a tmpfs. **Every run but 158370 was starved of processors:** the table gives the machine's mean load during each.
53 runs, with 1,849 faults, were at `4a275f9`, after which only the mend of B91 changed the system. The 7 with a † were at `839ddab`, shortly before.
Unless a row names faults, the run drew from all the usual ones. `KNOWN` is `shun-holder,refusing-zombie,refusing-partition,evict-client,evict-by-hand`.
"Slow" counts bystanders' calls of over 250 ms, with the longest. Those runs kept every other promise.

| Check | Seed | Store | Options | Load | Faults | Calls | Result |
|---|---|---|---|---|---|---|---|
| O | 158101† | Local | `--seconds 70` | 69 | 29 | 96,142 | Kept |
| O | 158102† | RADOS | `--seconds 60` | 99 | 25 | 59,635 | Kept |
| O | 158103† | Local | `--seconds 70 --faults evict,lose-changes,kill-mount,kill-holder` | 79 | 32 | 109,531 | **Failed:** EIO just after an eviction |
| O | 158104† | Local | `--seconds 70 --faults harmless --tuning small,witnesses=0` | 85 | 30 | 122,228 | Kept |
| O | 158105 | Local | `--seconds 70 --faults harmless --jobs trees,scramble,tokens,swaps,races` | 191 | 34 | 70,197 | Kept |
| O | 158120 | RADOS | `--seconds 70 --faults evict,lose-changes,full-store,kill-mount,kill-holder` | 175 | 26 | 71,896 | Kept |
| O | 158121 | RADOS | `--seconds 70` | 151 | 26 | 61,638 | Kept |
| O | 158122 | RADOS | `--seconds 70 --faults ceph,zombie,kill-everything,cut-from-store,kill-unwritten` | 124 | 19 | 40,110 | Kept |
| O | 158123 | RADOS, erasure-coded | `--seconds 60 --faults harmless` | 117 | 25 | 72,420 | Kept |
| O | 158124 | RADOS | `--seconds 70 --tuning small,witnesses=0` | 94 | 24 | 68,912 | **Failed:** EIO for a lost write |
| O | 158125 | RADOS | `--seconds 70 --faults harmless` | 157 | 28 | 79,952 | Kept |
| O | 158126 | RADOS | `--seconds 70 --faults evict,lose-changes,kill-mount,kill-holder` | 174 | 28 | 79,388 | Kept |
| O | 158127 | RADOS | `--seconds 70` | 119 | 25 | 67,256 | Kept |
| O | 158131 | Local | `--seconds 90` | 133 | 40 | 104,435 | Kept |
| O | 158133 | Local | `--seconds 90 --faults harmless --tuning small,witnesses=0 --overlap 3` | 160 | 50 | 86,466 | Kept |
| O | 158135 | Local | `--seconds 90 --faults evict,lose-changes,full-store,kill-mount,kill-holder` | 128 | 36 | 123,535 | Kept |
| O | 158137 | Local | `--seconds 90 --faults harmless --jobs trees,scramble,tokens,swaps,races` | 117 | 39 | 114,564 | Kept |
| O | 158139 | Local | `--seconds 90 --faults clients,evict` | 125 | 34 | 122,562 | Kept |
| O | 158141 | Local | `--seconds 100 --faults silence,unreachable,kill-holder` | 105 | 8 | 147,335 | Kept |
| O | 158143 | Local | `--seconds 90 --faults harmless --jobs locks,logs,trees` | 103 | 36 | 146,521 | Kept |
| O | 158145 | Local | `--seconds 90 --tuning small --overlap 3` | 97 | 48 | 124,378 | Kept |
| O | 158147 | Local | `--seconds 90` | 102 | 36 | 78,956 | Kept |
| O | 158149 | Local | `--seconds 90 --faults harmless --tuning small,witnesses=0 --overlap 3` | 144 | 57 | 80,411 | Kept |
| O | 158151 | Local | `--seconds 90 --faults evict,lose-changes,full-store,kill-mount,kill-holder` | 171 | 37 | 109,886 | **Failed: a wrong size** |
| O | 158153 | Local | `--seconds 90 --faults harmless --jobs trees,scramble,tokens,swaps,races` | 229 | 41 | 82,746 | Kept |
| O | 158155 | Local | `--seconds 90 --faults clients,evict` | 175 | 40 | 103,255 | Kept |
| O | 158157 | Local | `--seconds 100 --faults silence,unreachable,kill-holder` | 154 | 9 | 109,984 | Kept |
| O | 158159 | Local | `--seconds 90 --faults harmless --jobs locks,logs,trees` | 129 | 37 | 144,047 | Kept |
| O | 158161 | Local | `--seconds 90 --tuning small --overlap 3` | 129 | 55 | 106,342 | Kept |
| X | 158301† | RADOS | `--seconds 50` | 103 | 32 | 85,346 | Failed: 6 slow, 388 ms |
| X | 158302† | Local | `--seconds 60` | 172 | 42 | 112,823 | Failed: 1 slow, 268 ms |
| X | 158303† | Local | `--seconds 50 --faults lose-changes,evict-by-hand,kill-client,kill-holder` | 80 | 44 | 24,388 | Kept |
| X | 158304 | Local | `--seconds 60 --faults KNOWN,kill-holder` | 135 | 32 | 136,670 | Kept |
| X | 158305 | Local | `--seconds 60 --together --wandering` | 167 | 30 | 225,632 | Kept |
| X | 158320 | RADOS | `--seconds 45 --faults KNOWN,fill-store` | 99 | 19 | 102,207 | Kept |
| X | 158321 | RADOS | `--seconds 45` | 170 | 35 | 64,837 | Failed: 7 slow, 353 ms |
| X | 158322 | RADOS | `--seconds 45 --faults fill-store,kill-holder` | 134 | 33 | 124,047 | Failed: 1 slow, 303 ms |
| X | 158323 | RADOS | `--seconds 45 --faults kill-osd,pause-osd,slow-store,cut-from-osd,wipe-osd,kill-holder,zombie` | 120 | 16 | 108,615 | Kept |
| X | 158324 | RADOS | `--seconds 45 --together --wandering` | 103 | 22 | 239,314 | Kept |
| X | 158325 | RADOS | `--seconds 45 --witnesses 0` | 107 | 31 | 93,412 | Kept |
| X | 158326 | RADOS | `--seconds 45 --faults evict-by-hand,kill-holder,lose-changes` | 236 | 29 | 14,401 | Kept |
| X | 158327 | RADOS | `--seconds 45 --faults kill-holder,kill-migrating,kill-witnessed,kill-with-witnesses,zombie,evict-by-hand` | 131 | 28 | 165,686 | Kept |
| X | 158328 | RADOS | `--seconds 45` | 76 | 26 | 127,568 | Failed: 1 slow, 288 ms |
| X | 158332 | Local | `--seconds 70` | 183 | 39 | 128,498 | Kept |
| X | 158334 | Local | `--seconds 60 --faults lose-changes,evict-by-hand,kill-client,kill-holder` | 136 | 45 | 48,104 | Kept |
| X | 158336 | Local | `--seconds 70 --faults KNOWN,kill-holder` | 130 | 38 | 237,912 | Kept |
| X | 158338 | Local | `--seconds 70 --together --wandering --clients 3 --mounts 4` | 117 | 52 | 226,987 | Kept |
| X | 158340 | Local | `--seconds 60 --faults evict-by-hand,kill-holder --clients 2 --mounts 4` | 128 | 48 | 99,153 | Kept |
| X | 158342 | Local | `--seconds 70 --faults add-and-drain,kill-holder,kill-migrating,zombie,kill-packing` | 108 | 39 | 206,782 | Kept |
| X | 158344 | Local | `--seconds 60 --faults jump-clock,kill-monitor,pause-monitor,kill-holder` | 110 | 44 | 270,803 | Kept |
| X | 158346 | Local | `--seconds 70 --witnesses 0` | 96 | 36 | 266,362 | Kept |
| X | 158348 | Local | `--seconds 70` | 102 | 42 | 116,988 | Failed: 2 slow, 270 ms |
| X | 158350 | Local | `--seconds 60 --faults lose-changes,evict-by-hand,kill-client,kill-holder` | 152 | 41 | 41,323 | Kept |
| X | 158352 | Local | `--seconds 70 --faults KNOWN,kill-holder` | 231 | 40 | 230,948 | Failed: 3 slow, 302 ms |
| X | 158354 | Local | `--seconds 70 --together --wandering --clients 3 --mounts 4` | 232 | 45 | 114,616 | Failed: 6 slow, 336 ms |
| X | 158356 | Local | `--seconds 60 --faults evict-by-hand,kill-holder --clients 2 --mounts 4` | 176 | 47 | 73,630 | Failed: 4 slow, 374 ms |
| X | 158358 | Local | `--seconds 70 --faults add-and-drain,kill-holder,kill-migrating,zombie,kill-packing` | 138 | 40 | 229,229 | Kept |
| X | 158360 | Local | `--seconds 60 --faults jump-clock,kill-monitor,pause-monitor,kill-holder` | 127 | 42 | 201,142 | Failed: 4 slow, 418 ms |
| X | 158362 | Local | `--seconds 70 --witnesses 0` | 124 | 46 | 231,940 | Kept |
| X | 158370 | Local | `--seconds 60` | 27 | 26 | 251,786 | Kept |

One run of `rankfs chaos hostile`, with seed 158401, also failed by that limit alone: 41 of 148,548 calls, of up to 602 ms, while the servers waited six times as long for a core as they ran. The largest server grew by 538 MiB, of 2,048 allowed.

## What the runs reported
**158151: a wrong size.** A client of the library wrote 64 KiB just as the store became full, and closed another descriptor of that file. Both calls succeeded. Four calls of `rankfs_lstat` then gave a size of 0, with no error. Its first error came after them.
That is what [B40](bug-B40-a-refused-write-vanishes-before-its-error.md) mended for mounts. `Files::stat` added a client's own writes only while it had some backlog, and refused writes have left that.
Staged with 4 MiB, it showed three times in three, and as often with the program from before these mends. The size was right with room in the store, through a mount, and with one unflushed byte in another file. A read and `fsync` gave ENOSPC, so the loss itself was reported.
O excuses writes that a full store loses, and by reading it caught this one only because a `chmod` followed. So other runs may have had it too.

**158103: EIO after an eviction.** The recorder's last look came 4 s after an eviction, and got EIO for five files that this mount had been changing at that eviction or at those of the 20 s before. All its processes are in one group, so they are one job,
and the mends of [A160](bug-A160-lost-writes-read-back-as-old-bytes.md) and [A161](bug-A161-a-job-reads-a-closed-file-without-its-writes.md) refuse a job such looks. Promise 15 allows that, but O excuses no error in its last look.
When staged, the job's own `stat` gave EIO, another job read the file, and so did the first 6 s later. The program from before these mends gave no error there. So this failure is a cost of those mends, and any run that ends just after a loss may meet it.

**158124: EIO for a lost write.** A full store had refused a write of a client of the library, and its `rankfs_disconnect` gave EIO 33 s later. That is promise 61, as in 157036. O excuses errors for only 20 s.

**Bystanders, in X.** They were not traced one by one, and so busy a machine says nothing of that limit. The two runs at a load of about 30 kept it, with 73 and 110 ms at most: [I11](bug-I11-bystanders-wait-in-chaos.md).

## After the mend of B91
At `5d603c9` the staging gave the right size three times in three, and an attempt to break the mend failed, as its entry says. Three more runs were made there, on the local store at a load of about 30. They are not in the totals above.

| Check | Seed | Options | Faults | Calls | Result |
|---|---|---|---|---|---|
| O | 158151 | As before | 35 | 170,951 | **Failed:** EIO for a lost write |
| O | 158171 | `--seconds 70 --faults full-store,kill-holder --jobs trees` | 27 | 155,100 | Kept |
| X | 158371 | `--seconds 60` | 30 | 235,944 | Kept |

The first showed no wrong size, though a seed does not fix the timing. Its one finding is like that of 158124: a full store lost a write of a client of the library, whose next `fsync`, of a directory and 25 s later, gave EIO.

## Storms and long journals
These figures are the maintainers', and were not checked again. Each is one run on RADOS, with seed 901 and an optimised build of `5711b2c`, on a busy machine.
`storm` took 1.7 s, though its clients reached only about 440 capabilities each, `double-failure` 1.4 s, `long-journal` 12.1 s, and `worst-day --witnesses 0` 15.9 s.
But **`worst-day` took 84.5 s,** and a healthy server was deposed, at a load of about 135. That was not traced, and is [G45](bug-G45-worst-day-took-85-s.md). They also report that 100,800 new seeds of the simulator passed at `839ddab`.

## The original cases
The 180 cases that first showed the defects were run once, whole and unchanged, at `4a275f9`, five at a time and as starved as the runs. None was left out. **Five failed.**

| Defect | Case | What happened |
|---|---|---|
| [C14](bug-C14-directory-flock-is-local.md) | `directory_flock_is_local` | Two mounts held an exclusive `flock` on one directory. That part is open |
| [F6](bug-F6-compaction-beside-a-snapshot.md) | `compaction_beside_a_snapshot_fills_the_store_for_good` | The store stayed at 63%, but the job missed its 30 s. That part is open |
| [E9](bug-E9-full-store-cannot-be-emptied.md) | `full_ceph_cannot_be_emptied` | No room came back. The case keeps the deleted file open, as the entry says. The repository's form closes it, and passed |
| [E13](bug-E13-replay-that-meets-damage-hangs.md) | `replay_that_meets_damage_hangs_its_mount` | The job that had lost an append got EIO for a new file, as the entry says it must. The repository's form has another job make it, and passed |
| [H4](bug-H4-many-open-files-cut-a-mount-off.md) | `many_open_files_cut_a_confined_mount_off` | It could not make its 551,000 files in 240 s, and so tested nothing. The form that imports them passed |

## Before these mends
Another tester checked `ff514d5`. These are that tester's figures, and were not checked again: 17 runs of O with 427 faults, 3 of X with 98, and 9 of a load of their own with 210, on both stores.
They added resets, lost packets, errors from the store's system calls and outages of 50 s or more. No run lost data that was owed, showed a wrong byte or crashed a daemon.
One run of O found a directory by a name that it had lost (C184). Two gave ESTALE, which they took for C160. By staging they found C200, C201, G38, G39 and G40. G39 is open, and the others are marked as mended.
They judged 28 promises broken, 29 held and 4 not checked. They counted as held some open defects' promises, where the case passed or was not staged, so that count cannot be compared with the one here.

## Verdicts
"Held" means only that these runs did not break it. "By tests only" means that the runs do not try it, and that the named cases passed at `4a275f9`. The project's other tests were not run for this check, so promises 53, 57 and 58 are not checked here.
The last column names the defects whose entries are not marked as mended. Each breaks its promise as that was first listed, whatever the runs saw. C84, F6 and H34 are open too, and are waits for which no promise gives a limit. I9 and I13 are defects of tests.

| # | Promise | Verdict | In these runs | Open defects |
|---|---|---|---|---|
| 1 | Synced changes survive any crash | **Broken** | Held in O and X | A17 (`sync` misses mapped stores on some mounts); B76, B82 (a store beside `O_TRUNC`) |
| 2 | Answered changes are kept | **Broken** | Held in O and X | B21, B44 (a read straight into a mapping) |
| 3 | A request takes effect once | Held | Held in O and X |  |
| 4 | What another client saw stays | Held | Held in O and X. O files 158103 here too |  |
| 5 | Every loss is reported | **Broken** | Held in O and X | A7, A104, A114, A115 (a step that builds on a loss); A55 (a loss at a program's exit) |
| 6 | A deposed server is harmless | Held | Held in O and X |  |
| 7 | No inode number is given twice | Held | Held in O and X |  |
| 8 | All is whole after every daemon is killed | Held | Held in O and X |  |
| 9 | Look-ups are current | **Broken** | Held in O and X. O files 158103 and 158151 here too | C6, C15, C60, C180 (`getcwd` and `..`); C63, C186 (an open file's old name); A161 (a lost removal) |
| 10 | Attributes are current | **Broken** | **Broken in O,** 158151, by B91, since mended | D18 (a sealed file's links and ctime) |
| 11 | Extended attributes and link targets are current | **Broken** | Held in O | C82, C181 (a removed directory) |
| 12 | Listings are true | **Broken** | Held in O and X | C82 |
| 13 | Renames and links are all or nothing | **Broken** | Held in O and X | C94 (a directory's counts until the reply); C186 |
| 14 | A race for a name has one winner | Held | Held in O and X |  |
| 15 | Calls give POSIX's results | **Broken** | Held in O and X. O files 158124 here | A100, B36 (late errors); B45, B63, B82, B88; C15, C30, C33, C37, C38, C62, C160 (reopened after this check); H13 |
| 16 | Users get what modes allow | **Broken** | Held in O | C30, C33 (`access` and `fchmod`); H13 (a bind is detached) |
| 17 | Closed or unlocked bytes are seen | **Broken** | **Broken in O,** 158151, by B91, since mended | A160, A161 (after an eviction) |
| 18 | Reads show only written bytes | **Broken** | Held in O and X. O files 158103 here too | B6, B7, B8 (zeros while a size changes); B87 |
| 19 | Writers of different bytes do not undo each other | **Broken** | Held in X | B24, B25 (mappings); B5 (io_uring) |
| 20 | Appends land once and whole | **Broken** | Held in O and X | B5, B12 (io_uring) |
| 21 | An open file stays whole | **Broken** | Held in O | C37, C82 (confined mounts); A29 (before Linux 6.18) |
| 22 | Mapped stores are seen and kept | **Broken** | Held in X | B21, B24, B25, B44, B76, B82 |
| 23 | A killed job never overwrites its rerun | **Broken** | Held in X | A45 (a late append); A140 (its last writes are dropped) |
| 24 | Locks exclude, and end with their session | **Broken** | Held in O and X. **Broken in C14's original** | A9 (changes beside a lost lock); C14 (directories) |
| 25 | No block goes early, and none stays for ever | **Broken** | Held in O, which does not look for leaks | A53, H5 (a hostile or deaf client); D9, F23 (room comes back late) |
| 26 | Every call is answered within 60 s of the last fault | **Broken** | Held in O and X | B35, C14, E37, G23, G29, H5, H22 |
| 27 | Other ranks serve while one is down | **Broken** | Held in O. **Broken in X,** starved, by its 250 ms | A36, A60, D16, G39; I11 |
| 28 | No needless eviction | Held | Held in O and X. O files 158124 here too |  |
| 29 | No daemon or mount crashes | **Broken** | Held in O and X | G23 (a request that kills its holder) |
| 30 | A slow store, a monitor or a clock deposes nobody | **Broken** | Held in X | G27 (a late verdict) |
| 31 | A silent client delays a change by about 1 s | **Broken** | Not checked | G28 (a holder dies with its witness) |
| 32 | `status` tells the truth | Held | Held in X. O checks only the end |  |
| 33 | A waiting process can be killed | **Broken** | Not tried by O or X | A37, B29, B30 |
| 34 | A holder that is cut off gives up its rank | Held | Held in X, for a holder that is cut off. Tickets and keys were not checked |  |
| 35 | Storms and long journals fit in 60 s | **Broken** | Not run here. **Broken in the maintainers' benchmarks,** above | G45 (a worst day of 84.5 s) |
| 36 | 12,000 clients are served | Not checked |  |  |
| 37 | Memory and queues are bounded | Not checked | Only two originals, D7 and H3, which passed |  |
| 38 | Migrations and drains change nothing | **Broken** | Held in O and X | D9 (a drain that waits) |
| 39 | Handovers and restarts fail no call | Held | Held in O |  |
| 40 | `check` reports no damage that is not there | Held | Held in O, which plants no damage |  |
| 41 | Damage is named and gives no wrong answer | Held, by tests only | The originals of section E, and the later form of E13's |  |
| 42 | An import is all or nothing | Held, by tests only | The originals of D3 and E14 |  |
| 43 | No foreign pool or unknown format is used | Held, by tests only | The originals of E6. Formats were not checked |  |
| 44 | A snapshot is one instant | Held | Held in O |  |
| 45 | A snapshot stays as it was | Held | Held in O |  |
| 46 | A snapshot delays no change by over 250 ms | Not checked |  |  |
| 47 | Removing a snapshot frees its space | Held, by tests only | The original of F11. Schedules were not checked |  |
| 48 | A restore gives back the backup | Held | Held in O |  |
| 49 | A sealed tree never changes | Held | Held in X |  |
| 50 | A seal is all or nothing | Held | Held in X |  |
| 51 | A seal fails if a file is open for writing | Held | Held in X |  |
| 52 | A removed tree stays whole while in use | Held | Held in X |  |
| 53 | A permanent directory keeps its name | Not checked |  |  |
| 54 | A credential stays inside its path | **Broken** | Held in `chaos hostile` | H23 (files that it was once shown) |
| 55 | Read-only and squashed credentials keep their limits | Held, by tests only | The original of H10, for a squashed one alone |  |
| 56 | A revoked credential is cut off | Held, by tests only | The originals of E5 and F10, and the case of H39, whose entry admits up to 3 s |  |
| 57 | No client passes for another | Not checked |  |  |
| 58 | A client's Ceph key reveals nothing | Not checked |  |  |
| 59 | A hostile client takes only its share | **Broken** | Memory held in `chaos hostile`. **Time did not,** starved | A53, H5, H22 |
| 60 | The C library keeps promises 1 to 24 | **Broken** | **Broken in O,** 158151, by B91, since mended | A108 (a crash at exit); A60 |
| 61 | The library's syncs report losses | Held | Held in O and X. `fork` was not checked |  |
