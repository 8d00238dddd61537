# 225. A second review of the import

The [first review](190-importing-whole-files.md#review) was short, and its mends had had none. This one took about 20 minutes, on real processes with two ranks and the local store, at a load of 45 to 80 on 32 cores.
Its author had written none of the import, holes or times of access, but had just written the mends of [A360](bug-A360-a-second-import-replaces-a-saved-file.md) and [A361](bug-A361-rsync-by-size-destroys-the-only-copy.md).

| Trial | Result |
|---|---|
| 845 imports, each after 12 random changes to the source, and half of them after 4 to the copy: edits, renames, links, restored times, files with 400 runs. 310 importers were killed | Nothing that was written in rankfs was lost. Nothing was refused where only the source had changed. **Five names differed with no report,** see below |
| `tar -S` of each of those 169 trees, read by Python's `tarfile` (A362) | All equal |
| Their times of access were set back on one mount, and they were read on another | **[C450](bug-C450-a-second-read-moves-no-atime.md).** After its mend, none was missed in 47 trees |
| A tree of every kind of file, with lists, attributes and holes, moved in through one mount and out through another by `cp -a`, `mv`, `tar`, `rsync` with and without `--remove-source-files`, and `shutil.copytree` | `rsync -aHAXSc` found just what it found after the same commands on ext4: nothing, except that `tar` drops a socket and Python owners, links and special files |
| `mv`, `mv -n`, `tar --remove-files` and `rsync --append` with a file without contents | Each failed or skipped it, and removed nothing |
| 251,889 real names and 1.9 GiB, through a killed importer and a killed holder | 79 s on four cores. `rsync -aHAXSc` and `check` then found nothing |
| E350 and E352 | Only their code was read and their cases run. The discard closes the epoch, so no deposit can follow it |

An edit in rankfs that kept a file's size and mtime left it unreported, though unharmed, if its source was over two seconds older. That was staged afterwards, and would explain the five names, which were not traced one by one.
A copy whose stamp is broken is now compared.

## Review of the stamps
A non-author spent 20 minutes on these and on the mends of C360 and H281, on real processes. Twelve kinds of edit were all spared and named by a second import, and seven harmless ones were not in its way. 101 synced appends beside a running import were kept, and eight rounds with two killed importers each ended whole.
Of eleven ways of moving files over ones without contents, one lost the original: `rsync --size-only`, after the source had shrunk by exactly one byte since its listing. That option takes any two files of one size for the same, on any disk.
A tree that has been renamed in rankfs needs `--overwrite` for its changed files. The new field broke a stored format ([E480](bug-E480-a-new-field-spoils-stored-deposits.md)). The changed tests are stricter.
