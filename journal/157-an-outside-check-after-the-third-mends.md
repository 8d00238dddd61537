# An outside check after the third mends

The check of [journal 156](156-an-outside-check-after-the-second-mends.md) again, against the same 61 promises, by someone who wrote none of the system and mended none of it.
**O** is the recorder from outside this repository, unchanged. **X** is [`rankfs chaos`](../docs/chaos.md), with `--job-scale 25`.

O finished 50 runs with 1,088 faults and 1,631,430 calls. X finished 37, with 1,071 faults and 2,340,298 calls, not counting those on file contents.
**31 promises are broken, at least in a corner, 18 held in these runs, 7 held only in the project's tests, and 5 were not checked.**
No run lost data that was owed, showed a wrong byte or name, hung, or crashed a daemon, and none found a defect that a mend had brought. Most runs of X still failed, by their limit of 250 ms for bystanders.
They found one wrong error, C160. Two wrong answers that both judges excuse were found by hand, and others have since mended most of each: A160 and A161.

## Runs
Lightly optimised debug builds, with every store on a tmpfs, on one machine of 32 cores. Its load is given for the start of each run. Mends were still landing, so each row names its commit.
Unless a row names faults, the run drew from all the usual ones. `KNOWN` is `shun-holder,refusing-zombie,refusing-partition,evict-client,evict-by-hand,fill-store`; the last needs RADOS.

| Check | Seed | Store | Commit | Options | Load | Faults | Calls | Result |
|---|---|---|---|---|---|---|---|---|
| O | 157001 | Local | `830984c` | `--seconds 70` | 60 | 29 | 64,056 | Kept |
| O | 157002 | RADOS | `830984c` | `--seconds 60` | 60 | 22 | 38,882 | Kept |
| O | 157003 | Local | `830984c` | `--seconds 60 --faults harmless --tuning small,witnesses=0` | 103 | 22 | 32,705 | Kept |
| O | 157004 | RADOS | `830984c` | `--seconds 60 --faults evict,lose-changes,full-store,kill-mount,kill-holder` | 133 | 19 | 29,352 | Kept |
| O | 157005 | Local | `830984c` | `--seconds 60 --faults none` | 172 | 0 | 23,269 | Kept |
| O | 157006 | Local | `830984c` | `--seconds 60 --faults losses,kill-holder,cut-mount,stop-mount` | 264 | 21 | 11,390 | Kept |
| O | 157007 | Local | `830984c` | `--seconds 100 --faults silence,unreachable,kill-holder` | 261 | 13 | 29,383 | Kept |
| O | 157008 | Local | `830984c` | `--seconds 70 --faults harmless --jobs trees,scramble,tokens,swaps` | 191 | 31 | 26,931 | Kept |
| O | 157009 | RADOS | `830984c` | `--seconds 70 --tuning small,witnesses=0` | 162 | 26 | 22,051 | Kept. One reader of the recorder died as it started |
| O | 157010 | Local | `830984c` | `--seconds 80 --tuning small` | 198 | 31 | 38,615 | Kept |
| O | 157011 | RADOS | `830984c` | `--seconds 60 --faults harmless` | 223 | 24 | 30,335 | Kept |
| O | 157012 | Local | `830984c` | `--seconds 70 --faults evict,lose-changes,kill-mount` | 228 | 24 | 49,468 | Kept |
| O | 157013 | Local | `830984c` | `--seconds 70 --faults none --jobs trees,scramble,tokens,swaps,races` | 184 | 0 | 46,688 | Kept |
| O | 157014 | RADOS | `830984c` | `--seconds 70 --tuning small,witnesses=0` | 166 | 23 | 33,700 | Kept |
| O | 157015 | Local | `830984c` | `--seconds 70 --faults clients,evict` | 153 | 29 | 34,984 | **One read gave ESTALE,** at an eviction (C160, or allowed) |
| O | 157016 | RADOS, erasure-coded | `830984c` | `--seconds 60` | 165 | 20 | 32,130 | Kept |
| O | 157017 | Local | `830984c` | `--seconds 70` | 203 | 27 | 57,307 | Kept |
| O | 157018 | Local | `830984c` | `--seconds 70 --faults clients,evict` | 177 | 27 | 45,534 | Kept |
| O | 157019 | Local | `37ff8c5` | `--seconds 70` | 156 | 30 | 29,263 | Kept |
| O | 157020 | RADOS | `37ff8c5` | `--seconds 60 --faults evict,lose-changes,full-store,kill-mount,kill-holder` | 156 | 20 | 31,398 | Kept |
| O | 157021 | RADOS | `37ff8c5` | `--seconds 70` | 165 | 22 | 23,018 | Kept |
| O | 157022 | Local | `37ff8c5` | `--seconds 60 --faults harmless --tuning small,witnesses=0` | 181 | 23 | 19,148 | Kept |
| O | 157023 | Local | `37ff8c5` | `--seconds 60 --faults none` | 210 | 0 | 9,295 | Kept |
| O | 157024 | Local | `37ff8c5` | `--seconds 70 --faults losses,kill-holder,cut-mount,stop-mount` | 319 | 24 | 20,246 | Kept |
| O | 157025 | Local | `37ff8c5` | `--seconds 100 --faults silence,unreachable,kill-holder` | 316 | 9 | 25,354 | Kept |
| O | 157026 | Local | `37ff8c5` | `--seconds 70 --faults harmless --jobs trees,scramble,tokens,swaps` | 304 | 27 | 16,548 | Kept |
| O | 157027 | Local | `e738518` | `--seconds 70 --faults harmless --jobs locks,logs,trees` | 95 | 29 | 49,021 | Kept |
| O | 157028 | RADOS | `e738518` | `--seconds 70 --faults harmless` | 91 | 29 | 38,708 | Kept |
| O | 157029 | Local | `e738518` | `--seconds 80 --tuning small` | 124 | 30 | 35,596 | Kept |
| O | 157030 | Local | `e738518` | `--seconds 70 --faults evict,lose-changes,kill-mount` | 181 | 30 | 59,675 | Kept |
| O | 157031 | RADOS | `e738518` | `--seconds 70` | 150 | 27 | 54,489 | Kept |
| O | 157032 | Local | `e738518` | `--seconds 70 --faults harmless --jobs trees,scramble,tokens,swaps,races` | 144 | 26 | 49,956 | Kept |
| O | 157033 | Local | `c322a1d` | `--seconds 80 --faults evict,lose-changes,kill-mount` | 136 | 28 | 28,868 | Kept |
| O | 157034 | RADOS | `c322a1d` | `--seconds 70 --faults evict,lose-changes,full-store,kill-mount,kill-holder` | 136 | 22 | 26,480 | Kept |
| O | 157035 | Local | `c322a1d` | `--seconds 100 --overlap 1 --faults lose-changes,kill-holder,stop-standby,kill-standby,handover,cut-standby` | 173 | 20 | 33,299 | Kept |
| O | 157036 | Local | `c322a1d` | `--seconds 80` | 235 | 26 | 28,008 | `rankfs_disconnect` gave EIO for a write that a full store had refused, as it should |
| O | 157037 | RADOS | `754015a` | `--seconds 70` | 248 | 26 | 23,995 | Kept |
| O | 157038 | Local | `754015a` | `--seconds 70` | 235 | 25 | 23,289 | Kept |
| O | 157039 | RADOS | `754015a` | `--seconds 60 --faults evict,lose-changes,full-store,kill-mount,kill-holder` | 244 | 17 | 17,113 | Kept |
| O | 157040 | Local | `754015a` | `--seconds 70 --faults harmless --tuning small,witnesses=0` | 337 | 30 | 26,623 | **One read gave ESTALE** (C160) |
| O | 157041 | RADOS | `754015a` | `--seconds 70 --faults ceph,zombie,kill-everything,cut-from-store,kill-unwritten` | 300 | 19 | 21,421 | Kept |
| O | 157042 | Local | `754015a` | `--seconds 70 --faults evict,lose-changes,kill-mount` | 272 | 24 | 38,726 | Kept |
| O | 157043 | Local | `754015a` | `--seconds 70 --faults harmless --tuning small,witnesses=0` | 112 | 29 | 47,353 | Kept |
| O | 157044 | RADOS | `754015a` | `--seconds 60 --faults harmless` | 112 | 22 | 29,695 | Kept |
| O | 157045 | Local | `0375573` | `--seconds 50 --faults handover,restart-holder,kill-holder,cut-from-store,slow-holder,evict` | 127 | 18 | 35,275 | Kept |
| O | 157046 | RADOS | `0375573` | `--seconds 45 --faults handover,ceph,restart-holder,lose-changes` | 127 | 12 | 23,206 | Kept |
| O | 157047 | Local | `9a3d3ec` | `--seconds 45 --faults evict,lose-changes,kill-mount,kill-holder` | 59 | 19 | 23,096 | Kept |
| O | 157048 | RADOS | `9a3d3ec` | `--seconds 40` | 59 | 14 | 19,218 | Kept |
| O | 157049 | Local | `9b86598` | `--seconds 35` | 93 | 15 | 39,199 | Kept |
| O | 157050 | RADOS | `9b86598` | `--seconds 30 --faults ceph,kill-holder,evict,zombie` | 93 | 8 | 38,071 | Kept |
| X | 157201 | Local | `830984c` | `--seconds 60` | 60 | 30 | 115,916 | Kept, but for 4 slow calls of bystanders, of up to 0.55 s |
| X | 157202 | RADOS | `830984c` | `--seconds 60 --faults KNOWN` | 106 | 28 | 70,749 | Kept, but for 14 slow calls of bystanders, of up to 0.62 s |
| X | 157203 | Local | `830984c` | `--seconds 50 --faults lose-changes,evict-by-hand,kill-client,kill-holder` | 164 | 34 | 21,296 | Kept, but for 24 slow calls of bystanders, of up to 0.71 s |
| X | 157204 | Local | `830984c` | `--seconds 60 --together --wandering --clients 3 --mounts 4` | 218 | 32 | 28,784 | Kept, but for 133 slow calls of bystanders, of up to 2.94 s |
| X | 157205 | RADOS | `830984c` | `--seconds 60` | 267 | 39 | 50,688 | Kept, but for 3 slow calls of bystanders, of up to 0.41 s |
| X | 157206 | Local | `830984c` | `--seconds 60 --witnesses 0 --faults KNOWN,kill-holder` | 237 | 23 | 67,541 | Kept, but for 8 slow calls of bystanders, of up to 0.36 s |
| X | 157207 | RADOS | `830984c` | `--seconds 50 --faults fill-store,kill-holder` | 160 | 32 | 46,669 | Kept, but for 43 slow calls of bystanders, of up to 0.85 s |
| X | 157208 | Local | `830984c` | `--seconds 50 --faults evict-by-hand,kill-holder --clients 2 --mounts 4` | 224 | 42 | 33,314 | Kept, but for 24 slow calls of bystanders, of up to 0.57 s |
| X | 157209 | Local | `830984c` | `--seconds 60 --together` | 192 | 35 | 100,591 | Kept, but for 5 slow calls of bystanders, of up to 0.39 s |
| X | 157210 | RADOS | `830984c` | `--seconds 60 --witnesses 0` | 164 | 27 | 68,496 | Kept, but for 17 slow calls of bystanders, of up to 0.71 s |
| X | 157211 | Local | `830984c` | `--seconds 40 --overlap 0 --clients 2 --mounts 4` | 187 | 0 | 16,774 | Kept, but for 363 slow calls of bystanders, of up to 1.32 s |
| X | 157212 | RADOS | `37ff8c5` | `--seconds 60 --faults KNOWN` | 156 | 12 | 69,910 | Kept, but for 38 slow calls of bystanders, of up to 10.50 s |
| X | 157213 | Local | `37ff8c5` | `--seconds 60` | 152 | 35 | 42,142 | Kept, but for 22 slow calls of bystanders, of up to 2.51 s |
| X | 157214 | Local | `37ff8c5` | `--seconds 50 --faults lose-changes,evict-by-hand,kill-client,kill-holder` | 223 | 36 | 22,267 | Kept, but for 17 slow calls of bystanders, of up to 0.81 s |
| X | 157215 | RADOS | `37ff8c5` | `--seconds 60 --together --wandering` | 247 | 28 | 83,226 | Kept, but for 21 slow calls of bystanders, of up to 0.84 s |
| X | 157216 | RADOS | `37ff8c5` | `--seconds 50 --faults fill-store,kill-holder` | 308 | 39 | 68,283 | Kept, but for 39 slow calls of bystanders, of up to 1.59 s |
| X | 157217 | Local | `37ff8c5` | `--seconds 60 --faults add-and-drain,kill-holder,kill-migrating,zombie,kill-packing` | 294 | 32 | 58,181 | Kept, but for 23 slow calls of bystanders, of up to 5.94 s |
| X | 157218 | Local | `e738518` | `--seconds 60 --faults jump-clock,kill-monitor,pause-monitor,kill-holder` | 91 | 43 | 125,556 | Kept, but for 64 slow calls of bystanders, of up to 0.83 s |
| X | 157219 | Local | `e738518` | `--seconds 50 --faults evict-by-hand,kill-holder,lose-changes` | 192 | 34 | 19,917 | Kept |
| X | 157220 | RADOS | `e738518` | `--seconds 60 --faults KNOWN` | 145 | 20 | 132,623 | Kept, but for 1 slow call of bystanders, of up to 0.27 s |
| X | 157221 | Local | `e738518` | `--seconds 60` | 127 | 37 | 167,853 | Kept |
| X | 157222 | Local | `c322a1d` | `--seconds 50 --faults evict-by-hand,kill-holder,lose-changes` | 136 | 32 | 16,412 | Kept, but for 4 slow calls of bystanders, of up to 0.43 s |
| X | 157223 | RADOS | `c322a1d` | `--seconds 60 --faults KNOWN` | 252 | 17 | 40,276 | Kept, but for 45 slow calls of bystanders, of up to 0.96 s |
| X | 157224 | Local | `c322a1d` | `--seconds 60 --faults KNOWN,kill-holder` | 235 | 24 | 59,979 | Kept, but for 55 slow calls of bystanders, of up to 3.85 s |
| X | 157225 | RADOS | `754015a` | `--seconds 60 --faults kill-osd,pause-osd,slow-store,cut-from-osd,wipe-osd,kill-holder,zombie` | 251 | 25 | 44,786 | Kept, but for 10 slow calls of bystanders, of up to 1.43 s |
| X | 157226 | RADOS | `754015a` | `--seconds 60 --faults KNOWN` | 235 | 19 | 34,944 | Kept, but for 32 slow calls of bystanders, of up to 1.37 s |
| X | 157227 | Local | `754015a` | `--seconds 60` | 228 | 34 | 70,024 | Kept, but for 208 slow calls of bystanders, of up to 1.89 s |
| X | 157228 | Local | `754015a` | `--seconds 50 --faults evict-by-hand,kill-holder,lose-changes,kill-client` | 313 | 33 | 14,734 | Kept, but for 6 slow calls of bystanders, of up to 0.74 s |
| X | 157229 | RADOS | `754015a` | `--seconds 60 --together --wandering` | 351 | 28 | 86,060 | Kept, but for 7 slow calls of bystanders, of up to 0.76 s |
| X | 157230 | RADOS | `754015a` | `--seconds 50 --faults fill-store,kill-holder` | 282 | 43 | 106,570 | Kept, but for 2 slow calls of bystanders, of up to 0.32 s |
| X | 157231 | Local | `754015a` | `--seconds 60` | 112 | 36 | 86,488 | Kept, but for 1 slow call of bystanders, of up to 0.32 s |
| X | 157232 | Local | `0375573` | `--seconds 45` | 122 | 29 | 76,026 | Kept |
| X | 157233 | RADOS | `0375573` | `--seconds 40` | 122 | 29 | 61,314 | Kept, but for 1 slow call of bystanders, of up to 0.26 s |
| X | 157234 | Local | `9a3d3ec` | `--seconds 35 --faults evict-by-hand,kill-holder,lose-changes` | 59 | 19 | 13,150 | Kept, but for 2 slow calls of bystanders, of up to 0.28 s |
| X | 157235 | RADOS | `9a3d3ec` | `--seconds 35` | 59 | 23 | 59,729 | Kept, but for 15 slow calls of bystanders, of up to 0.55 s |
| X | 157236 | RADOS | `9b86598` | `--seconds 30 --faults pause-osd,slow-store,cut-from-osd,kill-holder,evict-by-hand` | 93 | 19 | 63,356 | Kept, but for 4 slow calls of bystanders, of up to 0.38 s |
| X | 157237 | Local | `9b86598` | `--seconds 30` | 93 | 23 | 95,674 | Kept |

Before these mends, somebody else made two runs at `8c7dbf9`, with seed 158001 on the local store and 158002 on RADOS. They had 60 faults and 405,128 calls between them, and found nothing.

## What the runs reported
**157009.** A reader of the recorder ended before its first call, so O called the run not wholly judged. The recorder's own code does the same, with no rankfs, when a user other than root reads its board before anybody has posted.

**157040 and 157015.** In each, one read of a file by its path waited for over a second and gave ESTALE, just after another client had moved directories on that path. That is [C160](bug-C160-a-slow-walk-through-two-moves-gives-estale.md), which is open, and was there at `8c7dbf9`.
The second may have another cause, which promise 15 allows: its file was removed and its mount evicted during the call. The record does not say whether the `open` or the read failed.

**157036.** A client of the library had written to a full store, and the bytes were lost. Its `rankfs_disconnect` gave EIO 37 s later, which is promise 61. O excuses errors for only 20 s after a fault.

**Bystanders, in X.** The machine was overloaded several times over. Two pairs of runs with no fault, side by side at a load of over 200, had 152 and 111 slow calls at `37ff8c5`, and 163 and 124 at `8c7dbf9`. So the mends until then did not bring them.
They were not traced one by one, and these runs say nothing of that limit: [I11](bug-I11-bystanders-wait-in-chaos.md).

## Two failures at an eviction
Ordinary programs had each failed once in a way that nobody had traced. Shell scripts of `git` and `sqlite3` were run again on three mounts, for 200 s with 19 evictions, and each suspicion was then staged.

**`git` read back an empty commit message.** That did not show again, but a job could indeed read an empty or old file with no error, once an eviction had lost its own unsynced write. Promise 2 allows the loss, and promise 5 asks only `fsync`, `write` and `close` to report it.
But promise 17 says that a client sees its own writes, so a read that succeeds without them breaks it. With the file still open, the job even synced a result that it had made from the empty read: [A160](bug-A160-lost-writes-read-back-as-old-bytes.md). With the file closed, its next change was refused: [A161](bug-A161-a-job-reads-a-closed-file-without-its-writes.md).
Both were there at `8c7dbf9`. After their mends, the same stagings give EIO, and their entries say what is left.

**A check of SQLite's count failed with no message.** A failure with no message showed once more, when the reader's mount was evicted: SQLite died of SIGBUS, as it does if it has mapped the index of a log and loses its lock. The shell says nothing of that inside `$(...)`.
Without a log, `pragma integrity_check` prints the failed reads as its result and ends with success, which the script also took for a wrong count. Both were staged. In each, rankfs had given an error, and no run showed a wrong count. The first failure's record is gone, so that this was its cause is likely and not shown.

The same scripts and others, fifteen kinds of job in all, ran for 100 s at `830984c` while holders were killed and paused, mounts were paused and directories were pinned. None failed.

## Verdicts
"Held" means only that these runs did not break it. "By tests only" means that the runs do not try it, and that the named tests of the project passed at `754015a`: 51 of 51, without those that are ignored.
The last column names the defects whose entries were not marked as mended at `10a9484`. Each breaks its promise as that was first listed, whatever the runs saw, and most need an unusual call, an old kernel or a hostile client.
C84, C97, F6 and H34 are open too, and are waits for which no promise gives a limit. G34, I9 and I13 are defects of tests.

| # | Promise | Verdict | In these runs | Open defects |
|---|---|---|---|---|
| 1 | Synced changes survive any crash | **Broken** | Held in O and X | A17 (`sync` misses mapped stores on some mounts) |
| 2 | Answered changes are kept | **Broken** | Held in O and X | B21, B44 (a read straight into a mapping) |
| 3 | A request takes effect once | Held | Held in O and X |  |
| 4 | What another client saw stays | Held | Held in O and X |  |
| 5 | Every loss is reported | **Broken** | Held in O and X | A7, A104 (the second half of a lost sequence); A55 (a loss to a full store at a program's exit) |
| 6 | A deposed server is harmless | Held | Held in O and X |  |
| 7 | No inode number is given twice | Held | Held in O and X |  |
| 8 | All is whole after every daemon is killed | Held | Held in O and X |  |
| 9 | Look-ups are current | **Broken** | Held in O and X | C15, C6, C60, C180 (`getcwd` and `..` after a move); C63 (`/proc` after a rename) |
| 10 | Attributes are current | **Broken** | Held in O and X | D18 (a sealed file's links and ctime) |
| 11 | Extended attributes and link targets are current | **Broken** | Held in O | C82 (a moved and removed directory on a confined mount) |
| 12 | Listings are true | **Broken** | Held in O and X | C82 (the same) |
| 13 | Renames and links are all or nothing | **Broken** | Held in O and X | C94 (a directory's counts until the reply) |
| 14 | A race for a name has one winner | Held | Held in O and X |  |
| 15 | Calls give POSIX's results | **Broken** | Held in X. **Broken in O,** 157040 | B36 (reads fail after a full store has room again); A100 (late refusals after a loss); C15 (renames beside moves); C38 (very deep moves); B45 (memory that cannot be pinned); B63 (a lease is broken); C30, C33 (`access` and `fchmod`); C62 (inotify is late); C37 (a directory that leaves a confined path); C160 (a slow walk through moved directories) |
| 16 | Users get what modes allow | **Broken** | Held in O | C30, C33 (judged by old or too few attributes); H13 (a container's bind is detached) |
| 17 | Closed or unlocked bytes are seen | **Broken** | Held in O and X, which excuse an evicted mount. **Broken when staged** | A160, A161 (after an eviction, another descriptor, the cache or `stat` shows a file without the job's lost writes) |
| 18 | Reads show only written bytes | **Broken** | Held in O and X | B6, B7, B8 (zeros through the cache while a size changes) |
| 19 | Writers of different bytes do not undo each other | **Broken** | Held in X | B24, B25, B62 (stores through mappings); B5 (`RWF_APPEND` through io_uring) |
| 20 | Appends land once and whole | **Broken** | Held in O and X | B5, B12 (appends through io_uring) |
| 21 | An open file stays whole | **Broken** | Held in O | C82, C37 (open directories on a confined mount); A29 (bound files, before Linux 6.18) |
| 22 | Mapped stores are seen and kept | **Broken** | Held in X | B21, B24, B44, B62 (see 2 and 19); B65 (while rank 0 is down) |
| 23 | A killed job never overwrites its rerun | **Broken** | Held in X | A45 (appends of a node that was cut off) |
| 24 | Locks exclude, and end with their session | **Broken** | Held in O and X | A9 (changes beside a lost lock); C14 (directories) |
| 25 | No block goes early, and none stays for ever | **Broken** | Held in O, which does not look for leaks | F11, D9, D10 (room comes back late); A53, H5 (a hostile or deaf client delays it) |
| 26 | Every call is answered within 60 s of the last fault | **Broken** | Held in O and X | G29 (a client that cannot reach a successor); B35 (a large mapped file); G23 (a request that kills each holder); H22 (a client that never finishes joining); H5 (a deaf client holds up seals) |
| 27 | Other ranks serve while one is down | **Broken** | Held in O. **Broken in X** on a busy machine, by its limit of 250 ms | A36, A60, D16 (jobs behind one that waits); I11 (250 ms on a busy machine) |
| 28 | No needless eviction | Held | Held in O and X. O blamed it for the error of 157036, where that client was never evicted |  |
| 29 | No daemon or mount crashes | **Broken** | Held in O and X | G23 (a request that kills its holder) |
| 30 | A slow store, a monitor or a clock deposes nobody | **Broken** | Held in X | G27 (a late verdict) |
| 31 | A silent client delays a change by about 1 s | **Broken** | Not checked | G28 (a holder that dies with its witness) |
| 32 | `status` tells the truth | Held | Held in X. O checks only the end |  |
| 33 | A waiting process can be killed | **Broken** | Only by the tests in `mount/waiting.rs` | A37, B29, B30 (`umount`, and dirty mapped pages) |
| 34 | A holder that is cut off gives up its rank | Held | Held in X, for a holder that is cut off. Tickets and keys were not checked |  |
| 35 | Storms and long journals fit in 60 s | Not checked | Not checked |  |
| 36 | 12,000 clients are served | Not checked | Not checked |  |
| 37 | Memory and queues are bounded | Not checked | Not checked |  |
| 38 | Migrations and drains change nothing | **Broken** | Held in O and X | D9 (a drain that waits) |
| 39 | Handovers and restarts fail no call | Held | Held in O |  |
| 40 | `check` reports no damage that is not there | Held | Held in O, which plants no damage |  |
| 41 | Damage is named and gives no wrong answer | Held, by tests only | Only by the tests in `bad_store.rs` |  |
| 42 | An import is all or nothing | Held, by tests only | Only by the tests in `import.rs` |  |
| 43 | No foreign pool or unknown format is used | Held, by tests only | Only by the tests in `bad_input.rs`, and not for pools |  |
| 44 | A snapshot is one instant | Held | Held in O |  |
| 45 | A snapshot stays as it was | Held | Held in O |  |
| 46 | A snapshot delays no change by over 250 ms | Not checked | Not checked |  |
| 47 | Removing a snapshot frees its space | **Broken** | Only by the tests in `mount/snapshots.rs` | F11 (files that moved to another rank) |
| 48 | A restore gives back the backup | Held | Held in O |  |
| 49 | A sealed tree never changes | Held | Held in X |  |
| 50 | A seal is all or nothing | Held | Held in X |  |
| 51 | A seal fails if a file is open for writing | Held | Held in X |  |
| 52 | A removed tree stays whole while in use | **Broken** | Held in X | D10 (never freed, before Linux 6.18) |
| 53 | A permanent directory keeps its name | Held, by tests only | Only by the tests in `sealing.rs` |  |
| 54 | A credential stays inside its path | **Broken** | Only by the tests in `access/` | H23 (files that it was once shown) |
| 55 | Read-only and squashed credentials keep their limits | Held, by tests only | Only by the tests in `access/` |  |
| 56 | A revoked credential is cut off | Held, by tests only | Only by the tests in `access/` |  |
| 57 | No client passes for another | Held, by tests only | Only by the tests in `access/` |  |
| 58 | A client's Ceph key reveals nothing | Not checked | Not checked |  |
| 59 | A hostile client takes only its share | **Broken** | Only by the tests in `access/` | A53, H5, H22 (it can hold others up) |
| 60 | The C library keeps promises 1 to 24 | **Broken** | Held in O and X. O blamed it for the error of 157036 | A108 (a crash at exit on RADOS) |
| 61 | The library's syncs report losses | Held | Held in X |  |
