# An outside check after the stop and the lease

The check of [journal 158](158-an-outside-check-after-the-last-mends.md) again, in short, by someone who wrote none of the system. It used the recorder from outside this repository, and the numbers of promises are that entry's.
Since then the recorder has learnt one thing: a mount whose top gives EIO within 6 s of its eviction has [stopped](160-a-client-that-has-lost-something-stops.md), and is killed and mounted again.

It made 14 runs, 8 on the local store and 6 on RADOS, with 348 faults and 997,770 calls. **No run lost data that was owed, showed a wrong byte or name, hung, or crashed a daemon.**
**Two failed,** both because `status` was not `healthy` in the end. Of the changed tests that were read, four are looser in some part.

## Runs
A lightly optimised debug build of `767ea1e1`, on Linux 7.3. Two ran at a time, on four cores each, while CI loaded the same machine of 32. The load is the machine's at each run's start and end.
Each command is `run target/debug/rankfs --seed SEED` and the options below. With no `--store` the store is local, and with no `--faults` all the short ones are drawn. No run was repeated or left out.

| Seed | Options | Load | Faults | Calls | Verdict |
|---|---|---|---|---|---|
| 15901 | `--seconds 80` | 19, 110 | 32 | 91,285 | Kept |
| 15902 | `--seconds 80 --faults harmless` | 110, 58 | 33 | 79,923 | Kept |
| 15903 | `--seconds 80 --faults evict,lose-changes,full-store` | 58, 48 | 18 | 95,931 | Kept |
| 15904 | `--seconds 80 --tuning small,witnesses=0` | 48, 40 | 25 | 92,391 | Kept |
| 15905 | `--seconds 80 --faults full-store,kill-holder` | 40, 30 | 29 | 134,583 | Kept |
| 15906 | `--seconds 80 --faults harmless --tuning small,witnesses=0` | 30, 39 | 29 | 90,015 | Kept |
| 15907 | `--seconds 80 --faults evict,lose-changes,kill-holder` | 39, 40 | 18 | 82,573 | Kept |
| 15908 | `--seconds 80` | 40, 17 | 29 | 113,895 | **Failed:** not healthy in the end |
| 15911 | `--seconds 80 --store rados` | 19, 103 | 23 | 34,331 | Kept |
| 15912 | `--seconds 80 --store rados --faults harmless` | 103, 46 | 29 | 34,897 | Kept |
| 15913 | `--seconds 80 --store rados --faults evict,lose-changes,full-store` | 46, 45 | 15 | 39,909 | Kept |
| 15914 | `--seconds 80 --store rados --tuning small,witnesses=0` | 45, 37 | 28 | 35,196 | **Failed:** not healthy in the end |
| 15915 | `--seconds 80 --store rados --faults losses` | 37, 45 | 18 | 37,869 | Kept |
| 15916 | `--seconds 80 --store rados` | 45, 40 | 22 | 34,972 | Kept |

In 15903, 15905, 15906, 15908, 15912 and 15913 no restore was judged (promise 48).

## What failed
**15908 and 15914: not healthy in the end (promise 32).** After the last kill of every daemon, each rank said `rank_waiting` for one or two absent clients, and `status` was not healthy within the 75 s that the judge allows. Every other promise that they tried was kept.
In both, the recorder had killed `rankfs seal` commands that took over 20 s: one in the first, and four in the second, whose logs show evictions that fit the earlier two. That these were the absent clients is inferred. Why the first of each took so long was not traced.

A silent client [is now evicted after ten minutes](195-evicting-for-somebodys-sake.md) unless something waits for it, and [operating.md](../docs/operating.md#when-ceph-or-the-network-is-in-trouble) says that it shows until then.
So the product does as its documents say, and the judge's limit is from the days of 45 s. The judge was not changed, and the runs count as failed. But the promise has become weaker, and the changelog does not say so:
one dead client and a takeover keep `status` from saying `healthy` for that long. `RankfsRankWaits` fires after two minutes of it, and the rolling restart of [deploying.md](../docs/deploying.md) waits for `healthy`.
When staged, with one mount and then all servers killed, the warning was still there after 75 s, and `status` was healthy 5 s after `rankfs client evict`. The ten minutes themselves were not waited out.
It would be better to warn only when somebody waits, or to evict an absent client after 45 s.

## Tests that were changed
These verdicts come from reading each change. No mend was taken out to see its test fail.

| Test | As strict? | Why |
|---|---|---|
| A213's case, now `cases/contents/refusals.py` | Stricter | The old one passed if the input was left or a sync succeeded, and was expected to fail. The new ones want the wait, the input and a word in `status`, and after a mend the exact bytes |
| `the_library_finds_holes_too` | Yes | It still wants exact offsets. 512 in place of 4 is the new rule |
| The differential's `same_holes` | Stricter on holes, **looser on `st_blocks`** | Holes must now be whole sectors. But the lower bound fell from the bytes shown as data to those that are not zero, so written zeros that `st_blocks` leaves out now pass. The upper bound grew by up to two sectors for each run of data. `cases/contents/holes.py` still wants exact counts in its own files |
| `a_mount_shows_only_writes_that_will_land` | Stricter for two endings, **looser for the unlock** | It adds a second mount, a refused write and the landing. The old unlock was the first call to meet the full store. The new one follows a failed `fsync`, and no test on real processes was found for an unlock that has not been told. Staged once by hand, such an unlock waited, kept its lock, and passed on every byte once there was room, as documented |
| `a_sealed_opening_shows_neither...` | Yes | One exact result has replaced another, and the rest is unchanged. Like the old one, it never reads the file after the seal is removed. That matters more now that the forged bytes are held for a while: nothing here shows that they never land |
| The race tester's `pread` | **Looser** | EINTR used to fail a round. It is now repeated with no limit and no count, also in shapes that truncate nothing, where the documents allow none. The bytes are judged as before. It should be counted, and allowed only beside a truncation |
| `dead_nodes_uploads_do_not_keep_the_store_full` (A312) | Cannot be compared | Its first form was never committed. Waiting for whole blocks is sound, and 240 s is well under the ten minutes of the bug. But it passes with no room at all if the victim has committed one byte, so on a busy machine it may test nothing |
| `writes_do_not_wait_for_the_journal_and_syncfs_does` | The same for `syncfs`, **looser for the write** | The write had 20 s with every daemon stopped, and now has 30 s with only the journal jammed. That still catches A17, and no document promises a write with no rank. **But CI does not run it on Linux 6.1:** it is not in `cases/old-kernel.txt`, and only kernels before 6.18 take the path that it is for |

## How the promises have changed
The list was drawn up at `97cd377`. This compares it with [compatibility.md](../docs/compatibility.md), the [changelog](../CHANGELOG.md) and the known issues at `767ea1e1`. It says what is promised, not what was checked. Some changes are from before `44879182`.

**Stronger**

| # | Now |
|---|---|
| 1 | `sync`, `syncfs` and `umount` wait until all is safe, on root's mounts with a loop device. Other mounts work as with `-o sync`. A17 and A323 remain |
| 2 | A full store drops no accepted write, and nor does an eviction that stops nobody. A313 and A314 remain |
| 5 | A client that has lost a change, bytes or a lock fails every later call. The exceptions for a last close and for a minute's delay are gone |
| 15 | `fallocate` refuses what cannot fit |
| 17 | An open descriptor or mapping sees another node's commit at once, unless its node is held up for over a second |
| 19, 22 | Stores through a mapping survive `O_TRUNC`, stale pages and growth. Part of B24 remains |
| 20 | An append of 1 MiB is whole also through the cache, and through io_uring unless its node is held up |
| 23 | Where a killed job's writes are dropped, that is logged and fails the next `fsync` |
| 24 | Nothing is changed beside a lost lock, and `client evict` cuts a client off everywhere before its locks are freed. An `flock` on a directory reaches other nodes, late |
| 27 | A job goes on past a dead rank that it has merely used before |
| 28 | 45 s of silence evicts only if something waits. Otherwise it takes ten minutes |
| 48, 58 | A folder keeps several backups. Traffic to Ceph is encrypted |

**Weaker**

| # | Now |
|---|---|
| 15 | After a loss, jobs that had no part in it get EIO too, for good. `read` can give EINTR (B380). `close` can give ENOSPC for bytes that land later, so a failed call can have an effect. A rank can run out of inode numbers (C332) |
| 18 | Plain reads go through the page cache, and can show zeros beside another node's truncations, which those of `44879182` did not on Linux 6.6 and later (B380, B383) |
| 25 | A dead node puts off the freeing of deleted files for ten minutes |
| 26, 33 | An exit, an unlock or an `umount` can wait without limit for room, and an exit also for damage to be mended. Such an exit cannot be killed |
| 27 | A node that is cut off from an exclusive lock's rank for 30 s holds all its changes, not only that job's. Tasks in one process group wait for each other's journal writes |
| 31 | A change to a file's contents also waits, for up to a second, for other nodes to drop its pages |
| 32 | `healthy` can take ten minutes to come back after a client's death, as above |
| 39 | This one upgrade needs every daemon and mount stopped |
| 42 | Only a listing's import arrives whole or not at all. A tree's arrives file by file, and can be resumed |

**New**
- What any fault leaves of a job is a prefix of its steps, across ranks. A job is one user's processes in one process group (A351).
- A program that runs on any node cannot be written (B252 remains). LMDB and SQLite's WAL refuse a second node before any harm.
- POSIX access control lists count at once on every mount. Inode numbers are below 2^53, and the same everywhere.
- Reads move times of access by `relatime`. No hole is shown where there is data.
- `rankfs mount --state` and `status` tell a stopped client from a slow one. Monitors can move while the cluster serves. What `44879182` stored still opens.

compatibility.md has two paragraphs on writes that are refused for "damage or a key that may not write". The first says that they are held, and the second, which is older, that they are lost.

## What this does not cover
- **None of the new promises is judged by the recorder,** nor the stronger forms of 2 and 5. It still excuses what an evicted mount had not synced, even if that mount did not stop, and errors for 20 s after an eviction or a full store. It kills a stopped mount, and so does not see whether that stays stopped.
- It has no shared mappings, killed jobs, damaged objects, credentials' limits, leaked space, ctimes or short waits, and does not look at what sealed trees show. So the lease on pages met only plain reads and writes.
- Older kernels, erasure-coded pools, upgrades, imports, scale and more than one machine were not tried. Nor were `rankfs chaos`, the simulator and the original cases run for this check.
- The recorder's planted breaches were not run again, so this build was not shown to fail it. Runs were short, and commits after `767ea1e1` were not checked.
