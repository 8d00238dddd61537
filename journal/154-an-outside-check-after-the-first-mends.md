# An outside check after the first mends

Someone who wrote none of the system listed 61 promises that its documents make. Two checkers then loaded clusters of real processes while nodes failed, recorded what clients sent and got back, and judged that record.
**O** is a recorder from outside this repository, which knows only the command line, the mounts and the C library. **X** is [`rankfs chaos`](../docs/chaos.md), with `--job-scale 25`.

O finished 11 runs with 277 faults and 320,548 calls. X finished 12, with 333 faults and 797,640 calls, not counting those on file contents.
**26 promises are broken, at least in a corner, 21 held, and 14 were not checked.** No run lost what had been synced, or crashed a daemon. One got wrong answers, on a full store.

## Runs
Debug builds, on one machine of 32 cores that builds and other tests kept overloaded. So these runs made far fewer calls than those of a quiet machine, and prove less.
Seeds 154001 and 154101 used its disk. The others kept their stores, Ceph's too, on a tmpfs, because an `fsync` took 0.2 to 0.5 s. For the same reason 154002 and 154102, on RADOS, were stopped before their load had begun.
Commit `A` is `2e5d895` with the mends of `99a2b2e`. Unless a row names faults, the run drew from all the short ones. `KNOWN` is `shun-holder,refusing-zombie,refusing-partition,evict-client,evict-by-hand,fill-store`; the last needs RADOS.

| Check | Seed | Commit | Options | Faults | Calls | Result |
|---|---|---|---|---|---|---|
| O | 154001 | `2e5d895` | `--seconds 80` | 28 | 30,847 | Kept |
| O | 154003 | `A` | `--seconds 60 --faults harmless` | 19 | 15,951 | Kept |
| O | 154004 | `A` | `--seconds 60 --tuning small,witnesses=0` | 23 | 17,812 | Kept |
| O | 154005 | `A` | `--seconds 60 --store rados --faults harmless` | 23 | 11,653 | Kept |
| O | 154006 | `A` | `--seconds 60 --store rados --tuning small,witnesses=0` | 23 | 25,752 | **13 calls failed with EIO** (A70) |
| O | 154007 | `A` | `--seconds 70 --store rados` | 22 | 15,272 | Kept |
| O | 154008 | `e0a5819` | `--seconds 90` | 34 | 36,466 | Kept |
| O | 154009 | `14ca401` | `--seconds 80 --store rados` | 30 | 33,789 | Kept |
| O | 154010 | `14ca401` | `--seconds 60 --faults harmless --tuning small,witnesses=0` | 24 | 40,812 | Kept |
| O | 154011 | `42f3cf5` | `--seconds 80` | 28 | 50,776 | Kept |
| O | 154012 | `42f3cf5` | `--seconds 70 --store rados` | 23 | 41,418 | **4 looks missed a write that a full store had dropped** (B40) |
| X | 154101 | `2e5d895` | `--seconds 60` | 36 | 33,073 | **Too slow after the last fault,** and 77 slow calls of bystanders |
| X | 154103 | `A` | `--seconds 70 --faults KNOWN` | 26 | 54,007 | Kept, but for 18 slow calls of bystanders, of up to 1.3 s |
| X | 154104 | `A` | `--seconds 70 --store rados --faults KNOWN` | 20 | 35,950 | Kept, but for 7 slow calls of bystanders, of up to 16.3 s |
| X | 154105 | `A` | `--seconds 60` | 38 | 44,345 | Kept, but for 43 slow calls of bystanders, of up to 0.7 s |
| X | 154106 | `A` | `--seconds 60 --store rados` | 29 | 50,828 | Kept, but for 13 slow calls of bystanders, of up to 0.7 s |
| X | 154107 | `A` | `--seconds 15 --jobs bystander --faults kill-standby` | 15 | 43,295 | Kept, but for 44 slow calls of bystanders, of up to 0.6 s |
| X | 154108 | `A` | `--seconds 15 --faults kill-standby` | 9 | 31,347 | Kept, but for 58 slow calls of bystanders, of up to 0.8 s |
| X | 154109 | `e0a5819` | `--seconds 60 --together --wandering` | 47 | 164,715 | Kept, but for 47 slow calls of bystanders, of up to 0.8 s |
| X | 154110 | `e0a5819` | `--seconds 60 --store rados --witnesses 0` | 32 | 58,566 | Kept, but for 47 slow calls of bystanders, of up to 2.1 s |
| X | 154111 | `14ca401` | `--seconds 70 --faults KNOWN --store rados` | 29 | 87,457 | **Three clients waited for ever,** by a fault of the checker; and 22 slow calls of bystanders |
| X | 154112 | `42f3cf5` | `--seconds 60` | 31 | 105,794 | **`status` said healthy while two locks waited 14 s** (C50); and 1 slow call of a bystander |
| X | 154113 | `42f3cf5` | `--seconds 70 --store rados --faults KNOWN` | 21 | 88,263 | Kept, but for 17 slow calls of bystanders, of up to 5.5 s |

## What failed
**154012.** A full store dropped an accepted write, and its own mount showed the file without it before the writer had an error: [B40](bug-B40-a-refused-write-vanishes-before-its-error.md), open.

**154006.** A job went on getting EIO for 36 s after an eviction had lost some of its mount's changes. That is the system, and the price of a mend: [A70](bug-A70-refusals-outlast-an-eviction.md), open.

**Bystanders, in X.** Calls that no fault excuses may take 250 ms. In one run the mounts' threads waited for a core more than twenty times as long as they ran, so this is mostly the machine: [I11](bug-I11-bystanders-wait-in-chaos.md), open.
The call of 16 s in 154104 had waited 0.6 s when a fault cut its own mount off, and that of 5.5 s in 154113 also ran into a fault. Those of 2 s were not traced. Seeds 154107 and 154108 were run to narrow this down.

**154101.** Four clients had not finished their jobs 105 s after the last fault. They had not hung: 4,825 calls were answered in the last 20 s. But a seal took 78 s, and waits for locks up to 87 s, while the disk took up to 0.5 s for any process's `fsync`.
No run on the tmpfs was slow in that way. That points to the disk, and does not prove it.

**154111.** Jobs waited for ever for one `flock`. The record shows its holder: a job on the C library that got ENOSPC from a second `open`, and never closed the first. That is the checker's own fault, which `403578f` mends.

**154112.** Lock calls on different files of one mount stalled together, while its other calls went on. That is the system, and is not traced: [C50](bug-C50-lock-calls-stall-together.md), open.

The recorder needed no change for mounts of the type `fuseblk.rankfs`.

## Verdicts
"Held" means only that these runs did not break it. "Not checked" means that they did not try, though the project's tests may. The last column names defects that the `bug-*` entries, or cases that are expected to fail,
show to be open or partly mended. Each breaks its promise, whatever the runs saw.

| # | Promise | Verdict | In these runs | Open defects |
|---|---|---|---|---|
| 1 | Synced changes survive any crash | **Broken** | Held in O and X | A17 (`sync` on mounts with no loop device), A14 (their `umount`), E2 (an older journal put back) |
| 2 | Answered changes are kept | **Broken** | Held in O and X | B21 (an asynchronous read into a mapping) |
| 3 | A request takes effect once | Held | Held in O and X |  |
| 4 | What another client saw stays | Held | Held in O and X |  |
| 5 | Every loss is reported | **Broken** | Held in O and X | A14 (`umount` cannot report one) |
| 6 | A deposed server is harmless | Held | Held in O and X |  |
| 7 | No inode number is given twice | Held | Held in O and X |  |
| 8 | All is whole after every daemon is killed | Held | Held in O and X |  |
| 9 | Look-ups are current | **Broken** | Held in X. **Broken in O,** 154012 | C6 (`getcwd` after a rename); B40 (a write that a full store drops) |
| 10 | Attributes are current | **Broken** | Held in X. **Broken in O,** 154012 | B40 (a write that a full store drops) |
| 11 | Extended attributes and link targets are current | Held | Held in O |  |
| 12 | Listings are true | Held | Held in O and X |  |
| 13 | Renames and links are all or nothing | Held | Held in O and X |  |
| 14 | A race for a name has one winner | Held | Held in O and X |  |
| 15 | Calls give POSIX's results | **Broken** | Held in X. **Broken in O,** 154006 | C15 (a rename after an ancestor moved), C17 (no EDEADLK across mounts), A70 (refusals for a minute after a loss), E32 (a full Ceph gives room back late) |
| 16 | Users get what modes allow | **Broken** | Held in O | C30 (`access` allows too much), H13 (a rename strips a container's bind), C33 (`fchmod` after another node's `chown`) |
| 17 | Closed or unlocked bytes are seen | **Broken** | Held in X. **Broken in O,** 154012 | B40 (a write that a full store drops) |
| 18 | Reads show only written bytes | **Broken** | Held in X. **Broken in O,** 154012 | B6, B7, B8 (zeros through mappings and `sendfile`); B40 (a write that a full store drops) |
| 19 | Writers of different bytes do not undo each other | **Broken** | Held in X | B2 (mapped stores to one page at one moment) |
| 20 | Appends land once and whole | **Broken** | Held in O and X | B5, B12 (asynchronous appends) |
| 21 | An open file stays whole | **Broken** | Held in O | A29 (bound files, before Linux 6.18) |
| 22 | Mapped stores are seen and kept | **Broken** | Held in X | B21, B24 (a store of the value that a stale page has) |
| 23 | A killed job never overwrites its rerun | Held | Held in X |  |
| 24 | Locks exclude, and end with their session | **Broken** | Held in O and X | C13 (an `flock` outlasts `close`), C14 (directories), G22 (a dead client's locks) |
| 25 | No block goes early, and none stays for ever | **Broken** | Held in O | F11 (a snapshot keeps later blocks); leaks were not checked |
| 26 | Every call is answered within 60 s of the last fault | **Broken** | Held in O. **Broken in X:** 154101 on a slow disk, 154111 by the checker | G15 (a path that loses large packets), G22 |
| 27 | Other ranks serve while one is down | **Broken** | Held in O. **Broken in X** (I11) | A36 (a directory's `fsync` holds up its neighbours) |
| 28 | No needless eviction | Held | Held in X. O blamed it for the errors of 154006, whose evictions were all ordered |  |
| 29 | No daemon or mount crashes | **Broken** | Held in O and X | G9 (a race at the limit on threads) |
| 30 | A slow store, a monitor or a clock deposes nobody | **Broken** | Held in X | G16 (a stray monitor) |
| 31 | A silent client delays a change by about 1 s | Not checked | Not checked |  |
| 32 | `status` tells the truth | **Broken** | O checks only the end. **Broken in X,** 154112 | G16; C50 (stalled locks) |
| 33 | A waiting process can be killed | **Broken** | Not checked | A37 (`umount`) |
| 34 | A holder that is cut off gives up its rank | **Broken** | Not checked | G15 |
| 35 | Storms and long journals fit in 60 s | Not checked | Not checked |  |
| 36 | 12,000 clients are served | Not checked | Not checked |  |
| 37 | Memory and queues are bounded | Not checked | Not checked |  |
| 38 | Migrations and drains change nothing | Held | Held in O and X |  |
| 39 | Handovers and restarts fail no call | Held | Held in O |  |
| 40 | `check` reports no damage that is not there | Held | Held in O |  |
| 41 | Damage is named and gives no wrong answer | **Broken** | Not checked | E2, E15 (a lost table takes its neighbours) |
| 42 | An import is all or nothing | Not checked | Not checked |  |
| 43 | No foreign pool or unknown format is used | Not checked | Not checked |  |
| 44 | A snapshot is one instant | Held | Held in O |  |
| 45 | A snapshot stays as it was | Held | Held in O |  |
| 46 | A snapshot delays no change by over 250 ms | Not checked | Not checked |  |
| 47 | Removing a snapshot frees its space | Not checked | Not checked |  |
| 48 | A restore gives back the backup | **Broken** | Held in O | F12 (a holder frozen through a restore) |
| 49 | A sealed tree never changes | Held | Held in X |  |
| 50 | A seal is all or nothing | Held | Held in X |  |
| 51 | A seal fails if a file is open for writing | Held | Held in X |  |
| 52 | A removed tree stays whole while in use | **Broken** | Held in X | D4 (a job that was moved into it) |
| 53 | A permanent directory keeps its name | Not checked | Not checked |  |
| 54 | A credential stays inside its path | Not checked | Not checked |  |
| 55 | Read-only and squashed credentials keep their limits | Not checked | Not checked |  |
| 56 | A revoked credential is cut off | Not checked | Not checked |  |
| 57 | No client passes for another | Not checked | Not checked |  |
| 58 | A client's Ceph key reveals nothing | Not checked | Not checked |  |
| 59 | A hostile client takes only its share | **Broken** | Not checked | G22 |
| 60 | The C library keeps promises 1 to 24 | Held | Held in O and X |  |
| 61 | The library's syncs report losses | Held | Held in X |  |
