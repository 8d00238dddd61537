# An outside check after the second mends

The check of [journal 154](154-an-outside-check-after-the-first-mends.md) again, against the same 61 promises, by someone who had written none of the system. That person then mended what the runs found.
**O** is the recorder from outside this repository. **X** is [`rankfs chaos`](../docs/chaos.md), with `--job-scale 25` unless a row says otherwise.

O finished 23 runs with 489 faults and 1,345,344 calls. X finished 23, with 667 faults and 2,464,433 calls, not counting those on file contents.
**32 promises are broken, at least in a corner, 19 held in these runs, 5 held only in the project's tests, and 5 were not checked.**
No run lost data, showed a wrong byte or name, hung, or crashed a daemon. They found seven kinds of wrong error, six of them brought by mends. Five are mended, and two are open.

## Runs
Lightly optimised debug builds, with every store on a tmpfs, on one machine of 32 cores whose load was mostly between 100 and 300. Mends were still landing, so each row names its commit. `018bbb2+` is that commit with the mend of A101.
Unless a row names faults, the run drew from all the usual ones. `KNOWN` is `shun-holder,refusing-zombie,refusing-partition,evict-client,evict-by-hand,fill-store`; the last needs RADOS.
The three seeds that begin with 154 had failed by A70, B40 and C50, and none of those showed again. A seed fixes the draws and not the timing, so that proves little by itself.

| Check | Seed | Commit | Options | Faults | Calls | Result |
|---|---|---|---|---|---|---|
| O | 154006 | `f63831b` | `--seconds 60 --store rados --tuning small,witnesses=0` | 22 | 30,204 | Kept |
| O | 154012 | `f63831b` | `--seconds 70 --store rados` | 22 | 39,021 | Kept |
| O | 156001 | `f63831b` | `--seconds 60 --store rados --faults evict,lose-changes,full-store,kill-mount,kill-holder` | 22 | 43,033 | Kept |
| O | 156002 | `f63831b` | `--seconds 30 --faults none` | 0 | 27,724 | Kept |
| O | 156003 | `f63831b` | `--seconds 60 --faults harmless` | 19 | 39,290 | Kept |
| O | 156004 | `f63831b` | `--seconds 80` | 29 | 53,186 | Kept |
| O | 156005 | `f63831b` | `--seconds 60 --tuning small,witnesses=0` | 24 | 51,118 | Kept |
| O | 156007 | `f63831b` | `--seconds 60 --faults losses,kill-holder,cut-mount,stop-mount` | 25 | 50,540 | Kept |
| O | 156008 | `1923e9f` | `--seconds 60 --store rados --faults harmless` | 25 | 26,972 | Kept |
| O | 156009 | `1923e9f` | `--seconds 100 --faults silence,unreachable,kill-holder` | 6 | 35,006 | Kept |
| O | 156010 | `bff9b5c` | `--seconds 80` | 31 | 47,666 | Kept |
| O | 156011 | `bff9b5c` | `--seconds 70 --store rados --tuning small,witnesses=0` | 23 | 34,065 | **Two calls gave ESTALE** (C80, C81) |
| O | 156012 | `bff9b5c` | `--seconds 70 --faults harmless --tuning small,witnesses=0` | 32 | 61,507 | Kept |
| O | 156013 | `17acf09` | `--seconds 70 --faults none --jobs trees,scramble,tokens,swaps,races` | 0 | 66,009 | Kept |
| O | 156014 | `de962b7` | `--seconds 80 --store rados` | 29 | 51,584 | **One call gave ESTALE** (C81) |
| O | 156015 | `de962b7` | `--seconds 80 --tuning small` | 29 | 80,164 | **32 removals gave EIO, long after an eviction** (A100) |
| O | 156016 | `a23b3a3` | `--seconds 90 --faults none --jobs trees,scramble,tokens,swaps` | 0 | 138,204 | Kept |
| O | 156017 | `a23b3a3` | `--seconds 90 --faults harmless --jobs trees,scramble,tokens,swaps` | 35 | 110,265 | Kept |
| O | 156018 | `a23b3a3` | `--seconds 80 --store rados` | 31 | 79,843 | Kept |
| O | 156019 | `68041e6` | `--seconds 70` | 28 | 93,624 | **Six calls on a removed directory gave EACCES** (C82) |
| O | 156020 | `018bbb2+` | `--seconds 60 --store rados` | 19 | 63,714 | **One call gave ESTALE** (C83) |
| O | 156021 | `d45cde2` | `--seconds 50` | 20 | 63,904 | Kept |
| O | 156022 | `a1b8df3` | `--seconds 45 --faults harmless` | 18 | 58,701 | Kept |
| X | 154112 | `f63831b` | `--seconds 60` | 31 | 97,754 | Kept, but for 2 slow calls of bystanders, of up to 0.35 s |
| X | 156101 | `f63831b` | `--seconds 30 --overlap 0` | 0 | 42,663 | Kept, but for 15 slow calls of bystanders, of up to 0.40 s |
| X | 156102 | `f63831b` | `--seconds 70 --store rados --faults KNOWN` | 24 | 81,450 | **30 reads gave EIO on a full store** (B60) |
| X | 156102 | `1923e9f` | `--seconds 70 --store rados --faults KNOWN` | 24 | 73,300 | Kept, once B60 was mended |
| X | 156103 | `f63831b` | `--seconds 50 --faults lose-changes,evict-by-hand,kill-client,kill-holder` | 29 | 26,217 | **No verdict on one cell** (I15); and 1 slow call of bystanders, of up to 0.25 s |
| X | 156104 | `1923e9f` | `--seconds 50 --store rados --faults fill-store,kill-holder` | 33 | 51,520 | Kept, but for 2 slow calls of bystanders, of up to 1.42 s |
| X | 156105 | `1923e9f` | `--seconds 60 --job-scale 40 --together --wandering` | 40 | 213,466 | Kept, but for 10 slow calls of bystanders, of up to 0.54 s |
| X | 156106 | `1923e9f` | `--seconds 60 --witnesses 0 --faults KNOWN,kill-holder` | 33 | 95,070 | **19 errors were blamed wrongly** (I14); and 2 slow calls of bystanders, of up to 0.34 s |
| X | 156107 | `1923e9f` | `--seconds 50 --faults evict-by-hand,kill-holder` | 39 | 101,322 | Kept, but for 3 slow calls of bystanders, of up to 0.36 s |
| X | 156108 | `bff9b5c` | `--seconds 70 --store rados` | 35 | 187,726 | Kept |
| X | 156109 | `bff9b5c` | `--seconds 40 --store rados --overlap 1 --faults lose-changes` | 6 | 10,557 | Kept |
| X | 156110 | `17acf09` | `--seconds 60 --store rados --witnesses 0` | 28 | 75,931 | Kept |
| X | 156111 | `bff9b5c` | `--seconds 70 --job-scale 50` | 52 | 109,850 | Kept, but for 4 slow calls of bystanders, of up to 0.35 s |
| X | 156112 | `bff9b5c` | `--seconds 70 --faults KNOWN` | 24 | 88,618 | Kept |
| X | 156113 | `bff9b5c` | `--seconds 70 --together` | 45 | 116,289 | **One `mkdir` gave ESTALE** (C80); and 8 slow calls of bystanders, of up to 0.42 s |
| X | 156114 | `de962b7` | `--seconds 60 --overlap 0 --clients 2 --mounts 4` | 0 | 52,453 | Kept, but for 79 slow calls of bystanders, of up to 0.50 s |
| X | 156115 | `de962b7` | `--seconds 70 --clients 3 --mounts 4` | 40 | 68,195 | Kept, but for 6 slow calls of bystanders, of up to 0.49 s |
| X | 156116 | `68041e6` | `--seconds 60 --store rados --faults KNOWN` | 27 | 103,884 | **84 calls gave EIO on a full store** (A101); and 2 slow calls of bystanders, of up to 1.02 s |
| X | 156116 | `018bbb2+` | `--seconds 60 --store rados --faults KNOWN` | 26 | 103,448 | Kept, but for 1 slow call of bystanders, of up to 0.30 s |
| X | 156117 | `68041e6` | `--seconds 60` | 40 | 181,870 | Kept |
| X | 156118 | `018bbb2+` | `--seconds 60` | 36 | 176,424 | Kept |
| X | 156119 | `d45cde2` | `--seconds 50` | 35 | 319,722 | Kept |
| X | 156120 | `a1b8df3` | `--seconds 40 --clients 3 --mounts 3` | 20 | 86,704 | Kept |

The suite's `a_short_run_of_jobs_keeps_every_promise_about_contents` was also run with seeds 156201 to 156230, every second one on two cores. Two of the first 11 failed by C80. The other 19 came after its mend, and passed.

## What failed
**156011, 156014, 156020, 156113, 156205 and 156207.** `mkdir` of a directory that another node had moved gave ESTALE: [C80](bug-C80-mkdir-of-a-moved-directory-gives-estale.md). So did one `opendir` each in 156011 and 156014, where mends met: [C81](bug-C81-two-reasons-to-walk-again.md). Neither needs a fault. In 156020 a third such call had waited for a takeover: [C83](bug-C83-a-slow-second-walk-gives-estale.md). All three are mended.

**156015.** 25 s after an eviction, a job that had been told of it had its first removals refused: [A100](bug-A100-a-told-job-is-refused-again.md), open.

**156019.** A confined mount was refused an open directory that had been removed: [C82](bug-C82-confined-mount-loses-a-removed-directory.md), open.

**156102 and 156116.** While the store was full, readers of a shared log got EIO: [B60](bug-B60-a-full-store-fails-reads-with-eio.md), and so did the changes of a job that had lost writes: [A101](bug-A101-a-full-store-refuses-a-script-with-eio.md). Both now get ENOSPC.

**156106.** The judge forgot that a client which is cut off cannot hear of its eviction: [I14](bug-I14-chaos-blames-a-client-that-could-not-hear.md), mended.

**156103.** The judge gave up on one cell: [I15](bug-I15-chaos-cannot-judge-many-dead-clients.md), open.

**Bystanders, in X.** Most runs on the local store had some calls of over 250 ms, with no fault too, and most were an `open`. They were not traced. The machine was overloaded, and the last four such runs, when it was less so, had none: [I11](bug-I11-bystanders-wait-in-chaos.md), whose review says why the runs on RADOS prove little about this.
The longer of the two in 156104 was the judge's error, since that call's holder was killed while it waited for the store.

## Verdicts
"Held" means only that these runs did not break it. "By tests only" means that the runs do not try it, and that the named tests of the project passed at `de962b7`. One of the 48 that were run failed, `appends_that_a_full_store_refused_are_not_read_as_zeros`, since it allowed no read to fail as the mend of B40 has it. `96604d0` changes that test.
The last column names the defects whose entries were not marked as mended at `ad66d8a`. Each breaks its promise as that was first listed, whatever the runs saw, and most need an unusual call, an old kernel or a hostile client.

| # | Promise | Verdict | In these runs | Open defects |
|---|---|---|---|---|
| 1 | Synced changes survive any crash | **Broken** | Held in O and X | A17 (`sync` misses mapped stores on some mounts); E2 (an older journal put back) |
| 2 | Answered changes are kept | **Broken** | Held in O and X | B21, B44 (a read straight into a mapping) |
| 3 | A request takes effect once | Held | Held in O and X |  |
| 4 | What another client saw stays | Held | Held in O and X |  |
| 5 | Every loss is reported | **Broken** | Held in O and X | A7 (the second half of a lost sequence) |
| 6 | A deposed server is harmless | Held | Held in O and X |  |
| 7 | No inode number is given twice | Held | Held in O and X |  |
| 8 | All is whole after every daemon is killed | Held | Held in O and X |  |
| 9 | Look-ups are current | **Broken** | Held in O and X | C15, C6, C60 (`getcwd` and `..` after a move); C63 (`/proc` after a rename) |
| 10 | Attributes are current | **Broken** | Held in X. **Broken in O,** 156019 | C82 (a removed directory on a confined mount); D18 (a sealed file's links and ctime) |
| 11 | Extended attributes and link targets are current | **Broken** | **Broken in O,** 156019 | C82 (a removed directory on a confined mount) |
| 12 | Listings are true | **Broken** | Held in X. **Broken in O,** 156019 | C82 (the same) |
| 13 | Renames and links are all or nothing | Held | Held in O and X |  |
| 14 | A race for a name has one winner | Held | Held in O and X |  |
| 15 | Calls give POSIX's results | **Broken** | **Broken in O and X** by C80, C81 and C83, since mended, and in O by A100 | B36 (reads fail after a full store has room again); A100 (late refusals after a loss); C15, C64 (renames beside moves); C38 (very deep moves); B45 (memory that cannot be pinned); C30, C33 (`access` and `fchmod`); C62 (inotify is late); C37 (a directory that leaves a confined path) |
| 16 | Users get what modes allow | **Broken** | Held in O | C30, C33, C39 (judged by old or too few attributes); H13 (a container's bind is detached) |
| 17 | Closed or unlocked bytes are seen | Held | Held in O and X |  |
| 18 | Reads show only written bytes | **Broken** | Held in O and X | B6, B7, B8 (zeros through the cache while a size changes) |
| 19 | Writers of different bytes do not undo each other | **Broken** | Held in X | B24, B25 (stores through mappings); B5 (`RWF_APPEND` through io_uring) |
| 20 | Appends land once and whole | **Broken** | Held in O and X | B5, B12 (appends through io_uring) |
| 21 | An open file stays whole | **Broken** | **Broken in O,** 156019 | C82 (as for 10); A29 (bound files, before Linux 6.18) |
| 22 | Mapped stores are seen and kept | **Broken** | Held in X | B21, B24, B44 (see 2 and 19) |
| 23 | A killed job never overwrites its rerun | **Broken** | Held in X | A45 (appends of a node that was cut off) |
| 24 | Locks exclude, and end with their session | **Broken** | Held in O and X | A9 (changes beside a lost lock); C14 (directories) |
| 25 | No block goes early, and none stays for ever | **Broken** | Held in O. Leaks only by the simulator | F11, D9, D10 (room comes back late); A53, H5 (a hostile or deaf client delays it) |
| 26 | Every call is answered within 60 s of the last fault | **Broken** | Held in O and X | G29 (a client that cannot reach a successor); B35 (a rename of a large mapped file); G23 (a request that kills each holder); H22 (a client that never finishes joining); H5 (a deaf client holds up seals) |
| 27 | Other ranks serve while one is down | **Broken** | Held in O. **Broken in X,** by its limit of 250 ms | A36, A60, C56, D16 (jobs behind one that waits); I11 (250 ms on a busy machine) |
| 28 | No needless eviction | Held | Held in X. O blamed it for the errors of 156015, whose evictions were all ordered |  |
| 29 | No daemon or mount crashes | **Broken** | Held in O and X | G9 (the limit on threads); G23 (a request that kills its holder) |
| 30 | A slow store, a monitor or a clock deposes nobody | **Broken** | Held in X | G27 (a late verdict) |
| 31 | A silent client delays a change by about 1 s | **Broken** | Not checked | G28 (a holder that dies with its witness) |
| 32 | `status` tells the truth | Held | Held in X. O checks only the end |  |
| 33 | A waiting process can be killed | **Broken** | Only by the tests in `mount/waiting.rs` | A37, B29, B30 (`umount`, and dirty mapped pages) |
| 34 | A holder that is cut off gives up its rank | **Broken** | Held in X, for a holder that is cut off. Tickets and keys were not checked | G24 (paths that suit only some) |
| 35 | Storms and long journals fit in 60 s | Not checked | Not checked |  |
| 36 | 12,000 clients are served | Not checked | Not checked |  |
| 37 | Memory and queues are bounded | Not checked | Not checked |  |
| 38 | Migrations and drains change nothing | **Broken** | Held in O and X | D9 (a drain that waits) |
| 39 | Handovers and restarts fail no call | Held | Held in O |  |
| 40 | `check` reports no damage that is not there | Held | Held in O, which plants no damage |  |
| 41 | Damage is named and gives no wrong answer | **Broken** | Only by the tests in `bad_store.rs` | E2, E19 (older copies put back) |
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
| 56 | A revoked credential is cut off | **Broken** | Only by the tests in `access/` | E19 (both copies of the map go back); H26 (certificates never expire) |
| 57 | No client passes for another | Held, by tests only | Only by the tests in `access/` |  |
| 58 | A client's Ceph key reveals nothing | Not checked | Not checked |  |
| 59 | A hostile client takes only its share | **Broken** | Only by the tests in `access/` | A53, H5, H22, H28 (it can hold others up) |
| 60 | The C library keeps promises 1 to 24 | Held | Held in O and X |  |
| 61 | The library's syncs report losses | **Broken** | Held in X | A56 (an exit handler on RADOS) |

## On a quieter machine
Two more runs of X were made at `511461a`, by one of those who had worked on its judge, with `--seconds 60 --job-scale 50` and the stores on a tmpfs. Both kept every promise.

| Seed | Store | Faults | Calls | A bystander's longest wait |
|---|---|---|---|---|
| 157101 | Local | 31 | 280,788 | 186 ms |
| 157102 | RADOS | 38 | 188,242 | 431 ms, or 188 ms without the store's own stalls |

The case of D1 and `two_mounts_both_win_one_rename`, which had missed their time limits, passed then. That of F6 did not.
