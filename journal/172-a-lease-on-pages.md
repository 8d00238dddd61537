# 172. A lease on a file's pages

**The problem.** The mount sent `read` and `write` round the page cache, because it could not keep the kernel's pages and size true. So reading a file again
was 5 to 800 times slower than on a local disk, and eight jobs fetched one file eight times. Each `mmap` of such an opening dropped the file's pages, which lost reads into mappings (B21, B44).
To narrow that, the mount looked at its callers' memory. A page that had gone stale lost stores (B24). About 1,300 lines dealt with such cases one by one, and had been tried only on Linux 7.3.

**The choice.** A lease for readers, which a commit recalls, and no lease for writers. A trial of two mounts in one process had shown that a writer's lease makes SQLite's readers 130 times slower, and still cannot place an append.
The rules are at the top of `mount/src/kernel/pages/mod.rs`. The rank's side is `rank/src/coherence/pages.rs`, and the client's is `client/src/machine/pages.rs`.

## The protocol
| Option | Verdict |
|---|---|
| Put off the answer to the revoke of the file's core | No. Revokes are answered in order, so one slow file would hold up all names. A busy file's core is not leased at all, and a `chmod` would drop gigabytes |
| A capability of its own in the same table | No, for the first of those reasons, and since a capability may be withheld |
| **A table of its own, which is not journaled** | Yes. A client claims its leases again when it connects, and compares versions |
| Renew the cache lease while a file has pages, so that the rank waits | No: two messages a second from each of 12,000 nodes. A recall simply waits a second. A node that has let one lapse, and whose cache lease is over, is not waited for again |
| Name the changed range in a recall | Not built. A file that keeps changing has few pages, since the last recall took them |
| A query for each lease | Only if the core is not cached. Otherwise the client sends a claim and does not wait, so a small file that was fetched with its neighbours still needs no trip |

**What the simulator found.** A claim is safe because a change must first revoke the core, and the answer to that travels behind the claim. But the revoke can lapse while the claim is still on its way.
The node then kept old pages for good. The first run of `sim/tests/sim/page_leases.rs` showed that. A rank now recalls any claim from a session that has a lapsed revoke.
The planted breach `UndoubtedPages` then went unnoticed, since that recall hid it. Three scripts missed it too. The random runs catch it since they break a node's connections while it is cut off.

## The mount
- **A sweep never lets a read go.** The trial answered a read that a notice was stuck behind, and swept it again. Here the notice is left behind, and ends by itself later. That needs no timing.
- **A page never has a byte beyond the kernel's size.** The old code served such bytes, and then guessed which zeros in a write-back were the kernel's. With this rule all of that guessing went.
- **A truncation that lengthens is answered after a notice has raised the size,** so the kernel finds nothing to zero. That ends the part of B25 that needed the helper.
- **The fence is taken only to raise the size,** and only if a write through the cache or a `setattr` may be under way. The trial took it for each recall. A misplaced append lies beyond the size, so it is harmless until that is raised.
- **A notice is confirmed by its thread's being asleep,** and not by `statx`, so growth needs no helper.
- **`O_RDWR` openings are cached.** Leaving them direct would have kept B44, and the look at readers' memory. It costs them a copy of each page, up to 256 MiB, and a look for capabilities before each write.
- **A file that is changing is read directly,** from Linux 6.6 on. `read` takes its page and then the size, under no lock, so a reader that is held up between the two could show zeros.

**Wrong guesses.**
- A confirmed notice seemed to prove a lower bound for an append's offset. But the kernel picks that when it takes the file's lock, and the notice can come after. 61 of 6,000 records were taken for overwrites, in the case of B11. The bound for offsets now moves only under the lock.
- A second seemed enough to wait for a smaller size. With the helper held up, `sendfile` then gave 700 zeros. That second now begins when the helper has shown that it runs.
- A sweep seemed free to wait for a read that had begun. But that read may wait for this node's own append, which waits for the other node's sweep. Shared logs had stalls of a second until sweeps overtook such reads, and the rank woke a change as soon as only its author was left.
- A write's last page seemed to be unusable if nothing was padded. But a recall could drop it after the kernel's copy, and a fill with the old bytes could be under way. The race `writes-and-stores` found that in 4 of 156 rounds, at a load of 200. A fill of that page now shows that the write does not hold it. Waiting 500 ms at each sweep for a fill's thread to unlock the page then made 14% of the rounds slow, so that is 50 ms for each write.
- A request for attributes seemed never to hold the file's lock, apart from checks. But `lseek` to the end does, so the fence and the touch waited a second for it, and a shortened file then showed its old end. Such a caller is now the fence itself, and a look-up lowers the size.
- A look-up seemed to have to show the size, as a `stat` does. But it shows nothing, and may hold the top directory's lock, which the helper needs to start. Its answer is now just discarded.
- A lock seemed to have to wait for any file with pages. Now that plain reads leave pages, a dead rank held up jobs that had merely read from it. Their pages are dropped instead, and only a mapping waits.

## Figures
Debug builds and the local store, on a machine with four times as much work as cores. So trust the counts, and the times only within a row.

| | Before | After |
|---|---|---|
| Times that a file of 2 GiB is served to four readers and four mappers | Not measured | 1.00 |
| Requests to ranks for reading it again at once | Not measured | 0 |
| Trips out of the kernel for reading 1 GiB five times again | 10,281 | 41 |
| Reading 1 GiB again, median of five | 0.89 s | 0.28 s |
| The same from ext4's cache, written a page at a time, in those two runs | 0.16 s | 0.29 s |
| The same, written a MiB at a time, which gives large folios | 0.06 s | 0.09 s |
| Trips for 10,000 writes of 1,000 bytes with `O_RDWR` | 10,008 | 22,430 |

So reading again misses 1.5 times a local disk's time where that disk has large folios. Small writes with `O_RDWR` pay for the kernel's look for capabilities, and for being cut where a page ends.

## Review
Someone who did not write it attacked it on real processes for about 25 minutes, mending as they went, on the local store and an overloaded machine.

**What did not hold.** Plain reads showed zeros beside another node's truncations, thousands of times as often as on ext4, in three ways
([B380](bug-B380-a-read-that-waits-in-vain-shows-zeros.md), [B381](bug-B381-a-read-only-mount-shows-zeros.md), [B383](bug-B383-a-seek-leaves-zeros-in-the-pages.md)). The race tester only counts those. Answering write-backs early broke the promise of `munmap` ([B382](bug-B382-munmap-returns-before-its-stores-are-seen.md)).
A follower whose opening is cached made 898 reads beside another node's busy appends, where the build before the lease made 10,962, and 212 against 16,363 beside truncations. That is not mended.

**What held.** No follower of a log that only grew saw a zero, in 75,000 reads here and 56,000 on Linux 6.12 with full preemption. So the kernel's own race of B6 was not shown.
In 5,266 rounds, no `open` or lock showed old bytes, through eight takeovers, eight moves between ranks, stopped mounts, reused names and restored times. Nothing hung. `writes-and-stores` with the seed 10005 had no slow round in 205.
Refused leases, detached mounts and RADOS were not tried.

**Changed tests.** The test of renewed sizes is as strict, since it now asserts the kernel's own size. The other changes took away marks of expected failure.
