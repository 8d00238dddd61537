# 160. A client that has lost something stops

## The problem
After an eviction the client went on, and guessed who must hear of the loss and for how long: by process group, user, inode and ancestry, with windows of 5 s and a minute.
Each guess was wrong for some script. A61, A70, A100, A105, A115, A122, A124, A141, A160, A161, C23 and C111 were each found by attacking the mend of an earlier one, and five
were still open. Two of them wanted opposite things from the same calls: A61 that a late removal be refused, and A100 that it work.

## The options
| Option | Verdict |
|---|---|
| Go on mending the guesses | No end in sight. For a worker that has detached (A9), `/proc` shows nothing that ties it to its job |
| Fail only the processes that could have known | The same guess. Age does not help: the shell is old, but its `rm` is new |
| Fail only the file, as NFSv4 does for a lost lock | `cp in copy; rm in` still loses both, and a lock guards other files than its own |
| Stop, and then connect again in place, as CephFS's `recover_session=clean` | Tried, by mounting again under a living script: it exited 0, and both files were gone |
| **Stop for good** | Chosen. It costs a node's jobs, as the node's crash would, which pipelines already survive. CephFS does so by default |

## What counts as a loss
- An early reply that is taken back, unless it was a refusal or a release of blocks. A compaction counts, though no program knows of it: it had given out a version of its file,
  and to count it let all the code go that took versions back (`fail_groundless`, `on_taken_back`).
- A commit whose fate nobody knows, and accepted bytes that cannot be committed.
- Any lock of the session, shared ones too. A grant that the caller had yet to hear of counts, since the client cannot tell that from one that it has heard of. An unlock that the tombstone lists does not.
- A change that was never answered is no loss: its caller gets the error.

The decision is made in `settle_window`, before anything is placed again. At first the changes were settled in their order, and a tombstone's `Moved` could send a marker to another rank
before a later entry had stopped the client (`a_change_that_the_tombstone_sends_on_does_not_outrun_the_stop`).

## What a stopped client does
| Question | Choice, and why |
|---|---|
| Its early replies at other ranks | Seen to safety, with replays. They were promised |
| Its changes that have no answer | Withdrawn. The machine still gives the true fate of one that a rank had committed, which the simulator's search for an order needs. The mount says EIO at once, since a waiting call holds the kernel's lock on its directory, and later calls would hang there and not fail |
| Its other locks | Given up, by a goodbye. To keep them until their jobs unlock would need unlocks to pass the gate, and a login node that nobody mends would hold them for days |
| Its open files' pages | Dropped, so a mapping gives SIGBUS. Sealed trees stay, since they cannot be wrong |
| How `status` learns of it | By the report of a long wait, with a flag. So servers pass it on, and it ends with the connection |
| How a health check learns of it | An extended attribute in the `system` namespace, on the mount point. The kernel checks no permission for those and looks no name up, so it is one request, answered from memory. A `stat` would not do: it waits for a rank, and gives EIO for damage too |

The doubt of locks is now the whole client's, and lives only in `place`. The mount and the C library used to wait before each `write` as well. That is not needed: the write is only buffered, and its commit waits.

## The judges
The simulator works out each loss from the notices, and holds the client to both halves: nothing succeeds afterwards, and nothing else stops one. `GoesOnAfterLoss` is caught by two scripts and by chance.
Its workers make a few more calls on a stopped client, and then connect again. The judge of contents lost its excuses for refusals, and is stricter by that.
In `rankfs chaos` each process looks ten times a second, makes one more turn of calls that must all fail, and is replaced.

## What was found on the way
- 1,500 new seeds of `outages` failed twice. In 1610201 a stopped client dropped a session that had never been welcomed, as a closing one does, though the rank had its hello and kept it.
  A stopped client has time, and now waits for the welcome. In 1611127 a write named a lock that its own client had given up meanwhile, and failed as if a session had ended. It is now placed again.
- `a_file_that_has_moved_is_not_changed_under_a_lock_that_its_old_rank_has_ended` stopped reaching the rank's check, since the doubt now holds back callers with no job too. Only a shared lock, which is never in doubt, still needs that check.
- Two wrong guesses about tools: `getfattr` cannot read the state, since it calls `stat` first, and `fuser -m` does work on a stopped mount.
- A mount that a restore or a revocation had shut out failed every call, and said that it served. It now says that it has stopped.

## What it costs
- A node loses all its jobs, where it lost one and might corrupt it.
- A commit that a rank refuses, as for a damaged row, no longer refuses its job's next changes when its error went only to an exit. At first `program > out; rm in` could then lose both. The exit now waits ([A213](bug-A213-a-refused-commit-at-an-exit-is-unheard.md)).
  That guard rested on process groups and a timer, and its usual cause, the full store, now loses nothing ([journal 164](164-a-full-store-drops-no-byte.md)).
- Each request of a mount reads one more atomic, twice. Each change, write, `stat` and failed look-up is spared a search of the records. Neither was measured.

## Review
A reader who wrote none of it attacked real mounts on the local store, for about ten minutes beside the mend of A213. Ceph was not tried.

- **No needless stop** came of an eviction with a running program, an SQLite database in WAL mode that had been left, a `flock` that had just ended (8 turns), a wait for a lock, or an unanswered `mkdir`. That gave EIO, and had no effect.
- **After a stop** no cached read, `sendfile`, mapping, `fstat`, seek, listing or `readlink` succeeded, on either rank.
- **A stop with a deposit outstanding** kept the deposited copy, and lost only a later change. `client evict` refuses while a rank does not answer, so a stop with a rank down was not staged.
- **Exits.** A `chmod`, a `chown` or a move to another rank by another node cost an exiting writer nothing. Damage did ([A213](bug-A213-a-refused-commit-at-an-exit-is-unheard.md)).

**The changed tests** are as strict, given the rule, and so are the reversed verdicts. Two gaps were closed. No test of the machine still showed that a client which *goes on* after an eviction drops its cache and refuses
changes that are tied to the old session. And the test that a file which has lost writes gets no new name had gone, though its rule had not.
`rankfs chaos` accepts any stop that an eviction could explain, so only the simulator and the cases find a needless one.

**A second reader** had 22 minutes on the local store, for this and for [held bytes](164-a-full-store-drops-no-byte.md#review). Six scripts moved 40 files at a time to another rank, by `cp`, `cat`, `dd` and `mv`, `tee -a`, `rsync` and a mapping.
In two rounds of three they held a lock, and removed each input whatever the copy's status. Their mount was evicted at a random moment, in every fourth round just after a takeover. In 56 rounds it stopped 38 times, and no input went without its whole copy.
A stop also ended an exit that waited for room, with the input kept, and a write-back that waited.
