# 149. An outside check of small files and packs

**Problem.** [Small files](118-small-files-through-the-rank.md), [their shortcuts](119-messages-and-trips-for-a-small-file.md) and [packs](137-packs.md) were new, and only their authors had
tried them. I wrote none of it. I read it for a legal but unusual size, order or timing, and tried each suspicion through mounts, on Linux 7.3. The scripts were not kept.

**No lost byte, wrong answer, open door or stopped rank was found.** Three lesser defects were, all after damage to a pack. One is mended.

## What held
| Suspicion | What was tried |
|---|---|
| A size at a limit, or a change of kind in mid-file | About 16,000 random rounds on 210 files through two mounts, against a model. Sizes around 256 bytes, 1, 4, 8 and 64 KiB; appends, hundreds of scattered bytes, logs of 45 commits, cuts, holes, mappings, times and modes. Two thirds ran through 8 kills of a holder and 24 migrations, some with root squashed |
| Writers who each believe that the file is small overfill its chunk | Six appenders on three mounts, at the same moment, with records of up to 64 KiB, in 120 files. Every record was there once, and whole |
| Reading ahead shows old bytes | Read 20 files of a listing, overwrite the other 40 elsewhere, and read on. All were new: a layout is used only at the version that the read has found, or a later one |
| It shows a file to a stranger | Root reads ahead, and another user reads on through that mount. Each private file was refused. The rank judges each file of `Layouts` as it does `Extents` |
| A file that goes round the page cache differs from a local disk's | Readers, shared and private mappings, `sendfile`, `splice` and `copy_file_range` beside its maker; running it at once; set-id bits and capabilities; `O_APPEND` set later. All answers were a local disk's |
| Times that ride with a commit, or a skipped `chmod` or `chown`, pass a check | Each call by a stranger who may write, with and without a backlog. The same again |
| A log that its writer may not read cannot be compacted, or a compaction upsets a seal | Modes 0200 and 0, to 200 kB in 400 commits. A seal straight after the line that starts a compaction |
| Packs lose what a snapshot needs | 2,500 files, a snapshot, two thirds overwritten twice, with kills and a migration. Both trees were right |
| A full data pool loses what `close` accepted | A quota on RADOS. 1,266 files were accepted and all read back, 2,836 got ENOSPC, and 6 s after the quota went none failed. A replay is not subject to the budget |

## What did not
To see these: write 2,500 small files in a directory on rank 1, run `rankfs down`, delete every other pack, start again, read the files, and `rankfs pin` the directory to rank 0.

1. **A damaged pack hid every other warning about its rank. Mended.** The migration stood still for 100 s, and `status` did not say so. A rank's trouble with the store used to be the
   cause of all else, so it was shown alone. Damage to a pack or a table now lasts while the rank serves, and would also have hidden a wait for a dead client, or a task that was set aside.
2. **A migration waits for ever for a file that has lost its contents,** where the guide said that a damaged pack stops nothing. The directory stays usable, and the migration ends as soon as
   those files are deleted. Meanwhile `rankfs check` takes 49 s, and lists 278 false problems of the half-moved directory above the true ones. A drain should wait likewise, which I did not try. Waiting
   keeps the pack worth restoring, so I corrected only the guide.
3. **The warning outlives the damage.** With the last such file deleted and purged, `check` lists none in that rank, and `status` still names the pack. By the code, it stops when a compaction drops a pointer into that
   pack, or the holder changes. Left, and the guide says so.

**Not tried:** kernels before 6.6, a data pool that hangs, and the zeros at the end of a log ([105](105-reviewing-contents.md)).
