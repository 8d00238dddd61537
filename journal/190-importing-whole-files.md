# 190. Importing whole files

**The problem.** `import --tree` brought names and attributes, and advised an `rsync` for the contents. That took as long as copying everything in through a mount, and a plain one
with `--remove-source-files` destroyed the only copy ([A290](bug-A290-an-import-loses-the-only-copy.md)).

## Options
| | For | Against |
|---|---|---|
| Put contents into the bulk layer | No request for each file | The importer would write packs and blocks outside any session's reservations. A layer is all or nothing and dies with its holder, so nothing could be resumed, and a second run needs another path anyway |
| Bulk-load the names, then fill the files | The tree shows at once | For days it would be full of files that look whole |
| **An ordinary client, with 512 names under way** | Exactly once through takeovers for nothing. One path for the first run, a resumed one and an update | Four changes and two queries a file |

Only the last was built. The first two were ruled out by what they cannot promise, not by a measurement.

## Choices within it
- **A stage, and a rename.** Setting the mtime last would be enough for `rsync`, and save a change. But `cp -u` takes a half-written file for newer than its source, and any reader takes it for short.
  One stage at the top, closed to all but root, also means that a file is out of reach until it has its owner and list, inherits nothing, and that what a killed run left is in one place.
- **No lock, and no notes.** A dead importer's lock would hold up its successor for 45 s. Each run has a stage of its own and removes the others, so of two at once either may fail, and neither harms anything.
  A mark on the top, to refuse a directory that no import made, would have shown as a difference to `rsync -X`.
- **Files written in rankfs are spared.** A second run after users have begun must not undo their work. An imported file's mtime is never its ctime, and is no later than its source's ctime.
  The rule misses a file that was edited, then renamed or chmodded, and then edited at the source too. The later edit wins there, as with `rsync -u`.
- **A file is never handed to another owner on the strength of its size and time.** Otherwise a user could move somebody's file to the name of one of their own, and have the next run chown it. The contents are compared first.
- **Verifying** reads the copy back from the cluster and compares a hash of each run of bytes, so the source is read once.
- **Files without contents** show 1970. Failing their `stat` would stop every tool, but also `rm` and `ls`. A wrong size would stop `--size-only` too, and spoil the trials of scale that they are for.

## What went wrong
- The first version copied no extended attribute and said nothing: `rustix`'s `listxattr` gives 0 for an empty buffer, and not the size. Comparing with `rsync -aHAXSc` found it at once. The importer's own second run agreed with itself.
- The rule for 1970 went by a size with no version, which a new file with buffered bytes has too. The differential test found that.
- The first run over 257,723 names made 398,556 revokes, all of the importer's own capabilities: a rename to another directory changes a file's row, and the client gave that back only for directories. Doing so for files left 273,471, since with hundreds of requests under way the client seldom has the new name cached, and so did not know the file. The rename now names it, and 9,034 names made one revoke. What that gains in time was not measured.

## Figures
In a build at level 1, on three cores of an overloaded machine, 8,877 names took 4.7 s, and `rsync -aHAXS` through a mount 77.6 s.
The run of 262,399 names is in [the guide](../docs/importing.md#speed), and was made before the last of those revokes went. Its second importer used 49 s of processor time for 245,000 names, most of it on one thread, which is what would bound it on a quiet machine.
On RADOS, 9,034 names took 7.7 s at level 1. A tree 3,000 directories deep took 2.5 s.

## Review
Somebody who wrote none of it attacked this, holes and times of access together, on real processes with the local store.
A second import gave directories away in four ways ([H360](bug-H360-a-second-import-gives-a-directory-away.md)), and replaced files that had been saved by a rename ([A360](bug-A360-a-second-import-replaces-a-saved-file.md)). So it now keeps one note on each directory.
[A361](bug-A361-rsync-by-size-destroys-the-only-copy.md) and the rest of A360 were mended later, in ways that replace two of the choices above. What held: an import of 340 files onto a store with room for 210 failed at once, named no torn file, and was completed once there was room. So did hard links that were edited, parted or added to, an import from a snapshot's mount, and 154 runs over a source that changed at random, with 70 killed importers and directories on two ranks.
A user who puts an exact copy of somebody's file at its name, and keeps that open, can still use the descriptor after a run has given the file its owner. A write through it takes the set-user-ID bit away.
The tests that went over to `--listing` assert what they did, and the one that now waits for its count of inodes wants the same count.
