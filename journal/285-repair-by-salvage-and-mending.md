# 285. Repair: salvage what can be read, then mend the namespace

## The problem
An operator's trial flipped 16 bytes, 30 kB before a journal's end. The rank stayed down, and the only way on was a restore, which took
every rank back to the last backup. Sixteen bytes in a table left 131 files that could not be removed, and stopped all backups.

## The options
| Option | For | Against |
|---|---|---|
| Restore one rank from the backup | Little new code | It loses a day of that rank, and still needs all the mending across ranks |
| Cut the journal at the damage | What is left is a prefix | It loses every later record, and other ranks have built on those |
| Have holders mend rows by transactions | No pause | A rank with a bad journal has no holder. Each rule would need locks, revokes and a model |
| Demand a stopped cluster | One consistent view | Sound ranks lose their sessions, and servers what they have in memory |
| **Work on the store, and hold only the ranks that change** | One path, running or stopped | The held ranks pause for a reading of all metadata |

Only the last was built. The first four were weighed on paper.

## What was chosen
**Salvage.** Every frame and block has an envelope whose checksum covers its place, so a scan finds the sound ones with no index. Records hold whole
rows, so those after a gap are applied too. A table's second copy of its keys says just which rows are lost, and each becomes a tombstone. Letting
an older layer show through would keep more, but would bring back deleted files and old modes.

**Memory first.** A holder that still runs writes a checkpoint, which replaces a damaged journal or ledger, and commits again the lost rows that it has cached.
A warm standby that has taken over is such a holder. The second of these came from a trial: 16 bytes in a block of entries cost about 420 names that the server
had in memory. With it, a table that is missing altogether went from 207 losses to none.

**Mend.** One pass turns rows into clues by inode, an external sort brings those together, and three rules settle them (`namespace/src/mend`). It does not
use the audit's findings, which are words, but the audit judges its result. Committed shares of open transactions are applied first, early votes included,
or a sound store would look damaged.

**Hold.** A notice after the manifest stops every server. An object of its own would have added a read to each takeover, on one more OSD that can be silent.
A holder takes a swap within its epoch for its own, so the manifest is sealed before the notice is posted. A witness's tail would undo the mending, so
it is abandoned and clients replay. All held ranks change as one: otherwise a kill could leave a file in place with zeros where its lost block was.

**A spare manifest.** The first guess was that a lost manifest could be rebuilt from a listing. It cannot: a compaction's output has a later name than
layers that hide it. So each manifest that names new objects is followed by a copy, under a new name, so that no deposed holder can overwrite a later one.
That costs one create and one deletion for each checkpoint or step of a compaction, and nothing on a request's path.

**Names from rubble.** Sixteen bad bytes leave most of a frame legible. What looks like a row there is used for the report, and never stored.

## Figures
`cases/repair/repairs.py` has 850 paths on two ranks. Paths lost:

| Object | 16 bytes flipped | Cut short | Missing, or unreadable |
|---|---|---|---|
| Journal | 1 | 2 | 15 |
| Table | 66 | 122 | 206 |
| Pack | 1 | 51 | 101 |
| Block | 1 | 1 | 1 |
| Table with a backup, manifest, ledger, fence, bookmark, map, revocations | 0 | 0 | 0 |

With 2 million imported files, in a build at level 1 on three cores of a machine with a load of over 100, one reading took 14 s (13 s of processor time) and 307 MB.
`check` took 14 s of processor time there. The damaged rank paused for two readings, 28 s. The second is now skipped if the first agrees with the examination, or changes nothing.
With 6,000 files and a job that linked and renamed across both ranks, repairs of a manifest and of a table made that job wait 1.0 s at most, with no error.

## What went wrong
- A directory of which only entries were left had no clue, so it was never made anew. The test of all subsets of rows found that, and so did the simulator, which now takes rows out of what each run ends with.
- A file with fewer bytes than its count of holes allows was at first taken for damaged on any rank with a gap. That count may be too small, so old sparse files would have gone to lost+found. It now applies only to files that changed after the gap.

## What is left
The pause grows with the whole file system, and one thread does the reading. Reading only the damaged rank, and looking up the rest, would end that.
A segment that was missing under a running holder stopped it, until [361](361-restarting-a-journal.md). [360](360-reading-round-damage.md) has what real disks added to this.
The matrix runs only on the local store, and [320](320-a-shared-site-point-by-point.md#repair) has larger trials on both. By hand on RADOS, a running rank's flipped table, flipped pack and missing manifest were each repaired in about a second, and a missing ledger showed the first half of E551.

## Review
Tried for about 25 minutes on real processes, and not by its author.
- 64 repairs after 16 bytes were flipped at one or two random places in journals and tables, of trees with a random history, a seal and a quota. Each ended with a clean `check`.
  Every path that differed was in the report, or lay in a directory that had gone to lost+found, or the report named a gap.
- 77 repairs of a missing block on three busy ranks, during renames and migrations. Each lost just that file, and no job saw an error. Ten paused more than one rank.
- Two repairs at once, under links and renames across ranks. Either both ended well, or both gave up and a third did.

Two things did not hold. A sound, busy cluster had a rank paused ([E550](bug-E550-repair-pauses-a-sound-rank.md)). And after the loss of rank 0's ledger, a tree that had had a quota still refused renames, which `quota remove` now ends.
On RADOS, a manifest, a pack, a table and a ledger were then removed in turn. That, and a run of the cases on a busy machine, found two ways for `check` to fail after a repair ([E551](bug-E551-check-fails-after-a-repair.md)).
