# An outside check after racks and the lease on sizes

The check of [journal 159](159-an-outside-check-after-the-stop-and-the-lease.md) again, by someone who wrote none of the system. The recorder is from outside this repository, and neither it nor its judge was changed.

- **`492317f2` gave wrong bytes.** It had 17 runs, 8 of them on RADOS, with 464 faults and 898,075 calls. Five failed, on 15 reads that each had one false zero. One more could not be judged whole.
- **`ad977731`, which adds only the mend of that (B480), kept every promise that was tried,** in 6 runs, 3 of them on RADOS, with 157 faults and 349,804 calls.

No run lost data that was owed, hung, crashed a daemon, or was unhealthy at its end.

## Runs
Debug builds on Linux 7.3. Three ran at a time on twelve cores, while CI and other work loaded the same machine of 32. The load is the machine's at each run's start and end.
Each command is `run RANKFS --seconds 80 --seed SEED` and the options below. With no `--store` the store is local, and with no `--faults` all the short ones are drawn. No run was repeated or left out.

**`492317f2`**

| Seed | Options | Load | Faults | Calls | Verdict |
|---|---|---|---|---|---|
| 24901 |  | 47, 99 | 30 | 40,464 | **Failed:** 1 read with a false zero |
| 24902 | `--faults harmless` | 99, 118 | 34 | 45,118 | Kept |
| 24903 | `--faults evict,lose-changes,full-store` | 118, 129 | 16 | 84,113 | **Failed:** 2 reads with a false zero |
| 24904 | `--tuning small,witnesses=0` | 129, 107 | 28 | 48,000 | Kept |
| 24905 | `--faults full-store,kill-holder` | 107, 71 | 26 | 74,329 | Kept |
| 24906 | `--faults harmless --tuning small,witnesses=0` | 71, 205 | 38 | 36,576 | Kept |
| 24911 | `--store rados` | 47, 112 | 24 | 38,669 | Kept |
| 24912 | `--store rados --faults harmless` | 112, 110 | 31 | 62,545 | **Failed:** 8 reads with a false zero |
| 24913 | `--store rados --faults evict,lose-changes,full-store` | 110, 131 | 20 | 75,959 | Kept |
| 24914 | `--store rados --tuning small,witnesses=0` | 131, 70 | 27 | 48,826 | Kept |
| 24915 | `--store rados --faults losses` | 70, 152 | 17 | 40,539 | **Failed:** 1 read with a false zero |
| 24921 | `--faults harmless` | 47, 99 | 35 | 36,664 | Not judged whole |
| 24922 | `--store rados` | 99, 109 | 24 | 36,929 | **Failed:** 3 reads with a false zero |
| 24923 | `--faults losses` | 109, 133 | 22 | 89,386 | Kept |
| 24924 | `--store rados --faults harmless --tuning small` | 133, 102 | 35 | 47,443 | Kept |
| 24925 | `--tuning small` | 102, 77 | 30 | 66,896 | Kept |
| 24926 | `--store rados-ec` | 77, 158 | 27 | 25,619 | Kept |

**`ad977731`**

| Seed | Options | Load | Faults | Calls | Verdict |
|---|---|---|---|---|---|
| 24931 |  | 167, 67 | 33 | 41,877 | Kept |
| 24932 | `--faults evict,lose-changes,full-store` | 67, 36 | 18 | 98,774 | Kept |
| 24941 | `--store rados --faults harmless` | 152, 67 | 30 | 25,287 | Kept |
| 24942 | `--store rados` | 67, 45 | 26 | 69,093 | Kept |
| 24951 | `--store rados` | 158, 70 | 23 | 39,893 | Kept |
| 24952 | `--tuning small,witnesses=0` | 70, 45 | 27 | 74,880 | Kept |

In 24901, 24903, 24904, 24905, 24906, 24911, 24912, 24913, 24915, 24922, 24923, 24925, 24926, 24941, 24951 no restore was judged (promise 48). The C library beside `ad977731` was built just before that commit, and may lack the mend.

## What failed
**A new file's last byte read as zero (promise 18, B480).** In nine of the 15 reads the zero was the file's last byte. In the other six it was what had been the last before the file grew, and it stayed for over 3 s after an `fsync`.
Three of the files were traced. Each was read wrongly on its writer's own mount, and none was being truncated, so no known limit covers them. At each run's end a new mount read the right bytes. But a job that copied such a file would have saved the zero.

The first guess was wrong: that the notice which raises the kernel's size, by a store of the last byte that fails, zeroes that byte. On a bare FUSE server the cached byte stayed as it was.

The cause came with the mend of A361, which shows a file that lacks its contents one byte short. `core_with_own_writes` made a new file with uncommitted bytes look like one. So the kernel was given a size one too small, and cut its page there.

It needs no fault. One process makes a file, writes 652 bytes, waits 20 ms, syncs and closes it, and so on. Three on its mount and one on another keep opening and reading the latest. Both mounts have `default_permissions`.

| Build | Seconds | Files | Read a byte short, or with a zero |
|---|---|---|---|
| `6e4e69a3`, without the mend of A361 | 40 | 1,142 | 0 |
| `492317f2` | 20 | 432 | 9, of which 6 still had the zero after `fsync` and `close` |
| `ad977731` | 40 | 1,130 | 0 |

That is better evidence for the mend than the second table, since most runs of `492317f2` passed too.

**24921 was not judged whole.** Two of the recorder's six readers of trees ended before their first recorded call, and printed nothing. What the others recorded broke no promise.
The likely cause is the recorder's own: a reader that looks before any writer has posted parses a page of zeros, for which Python must load a codec, and this Python's library is closed to that reader's user. Staged alone, that raised `LookupError`, and the module that prints errors could not be loaded either.

## How the promises have changed
This compares the README, the changelog and `docs/` at `e32640a2` and `492317f2`.

**New or stronger**

| Promise | Does the check judge it? |
|---|---|
| A dead client does not keep `status` from `healthy` after a takeover (G300) | Yes, where one has died |
| A plain `read` beside truncations gives no zeros or EINTR, unless its node is held up for a second | Yes, with no excuse for that second. Not `sendfile` or mappings |
| All of a mount's steps keep their order, and `fsync` covers all that the mount has closed, named or set | No. Its writers sync each thing that they have touched, and after a mount's death any subset of the later steps passes |
| Witnesses and standbys are in another rack, and `status` says what a rack's loss would cost | No. It names no racks |
| A silent OSD costs about 2 s, and none is marked down if that would leave too few | No. It stops OSDs, with the watch's key in place, but allows 60 s, and did not see whether one was marked down |
| A limping holder is replaced within 10 s and never back and forth, and a starved replay moves | No |
| A killed mount's locks go once its path is mounted again. A dead node does not lock the neighbours of its directories | No. It mounts at a new path, and evicts the dead one itself |
| On a full store, `rankfs_disconnect` and mapped stores beyond 96 MiB wait, and are not lost | No. It excuses errors on a full store, and maps nothing |
| A program cannot be started while another node writes it. A write by io_uring covers no other node's bytes | No |
| A second import keeps a file that has changed on both sides. A file without contents is shown short | No. It met only the side effect, above |
| Readers use no inode numbers, an `open` alone seldom moves the time of access, and a descriptor shows the current access list | No |
| `syncfs` tells each descriptor of a loss before Linux 6.18. A rank has room for twice as many clients | No |

**Weaker.** The check judges none of these, but for its limits of 60 s on any call and 10 s on a probe of an untouched rank.
- Jobs that share a mount wait for each other's journal writes. While a journal stalls, one job can hold up all its node's changes, after 1 MiB with a limited credential (D450).
- A truncation waits for the nodes that read the file to lock it, and readers that poll slow its writer too.
- A write by io_uring at a file's end is slower, and can give EAGAIN even under a lock.
- Starting a program can give ETXTBSY, and EAGAIN beyond 1,024 different ones on a node. A writer's `fsync` or `close` can give ETXTBSY. After a takeover, a program's writer waits for every node that has yet to come back.
- On a full store `rankfs_disconnect` waits without limit. So can `msync`, `munmap`, `close` and a truncation of a mapped file, which cannot be killed then. A file with no name loses such stores, and gives SIGBUS.
- On Linux 6.16 and 6.17 every mount works as with `-o sync`.
- `rankfs init` changes a setting for all of Ceph, and each monitor has a key that can mark any OSD down.
- B5, B21, B24, B44, A140 and H23, which can lose data, and what is left of B6, B8, B252, B380 and B381, are now listed as limits. The README still names them.
- The formats of the store, the rank map and the wire have each risen by one.

## What this does not cover
All that journal 159 leaves out is left out here too, but for one run on an erasure-coded pool. Changed tests were not read, the recorder's planted breaches and long faults were not run, and commits after `ad977731` were not checked.
