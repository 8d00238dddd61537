# Where an access list lives

**Problem.** With no access lists, a copied file's mask became its group's bits ([H280](bug-H280-a-copied-list-opens-a-file.md)). Lists must be enforced wherever a mode is. That is some thirty places: the rank's operations, its shadows,
sealed pages, snapshots, the limits of root squash, the client's cache, the mount and the C library. Each of them judges by a `Core`, which was a plain value of 40 bytes.

## Options
Only the last was built. The others were weighed on paper.

| Where | For | Against |
|---|---|---|
| Among the extended attributes, with a flag in the core | No new type, and `Core` stays `Copy` | Every judge needs a second row. The client's are not `async`, and would need a third verdict, "ask". Shadows and sealed pages need new rows. A mode and a list that come in two answers can be of two moments. Each place that is forgotten leaks |
| A digest in the core, and a table of lists by digest | The same, and equal lists are sent once. They need no capability | The same "ask" in each judge, and a table whose entries must be counted or leak |
| A short list inside the core | `Copy`, and one row | Every inode pays for it, and lists that ext4 holds would be refused |
| **Both lists in the core, behind one pointer** | Every judge has the list that goes with its mode, with no new code. Revokes, shadows, replays, migration, snapshots and backups carry it as they carry the mode | `Core`, `Attr` and `Outcome` are no longer `Copy`, which touched some 75 files. Each inode stores and sends its own copy |

## Choice: in the core
Enforcement came to one branch in `Caller::may`. Only the three places that reason about *all* callers needed more: unknown groups, root squash, and whether everybody may search a directory, on which the kernel's keeping of sealed and permanent names rests.
I missed a fourth at first: a sealed tree's own mount is for all only if a stranger can reach the tree, and a list can shut out just one user. That stranger now stands for any user.
Unit tests hold each against every caller, over 16,384 lists.

- An inode with no list takes 8 bytes more in memory, and none in its row. So the first release's rows decode as they are.
- The mode is the only home of the owner's, the mask's and others' rights. `chmod` does not touch the list, and the two cannot disagree.
- The default list is there too, so a create reads no further row, and `getfacl` and `ls -l` are answered from the cache.
- The umask now travels with the caller, since only the rank knows whether a default list overrides it. That replaced the mount's own rule for set-gid under a umask.
- Linux ignores a list while its mask is empty, so a user whom it names then gets the rights of others. We do the same, or the kernel and the rank would disagree.

## What a long list costs
A list can have 511 entries, which is what the kernel's buffer of one page holds. Two such lists take 12 KB in memory. So their bytes now count in the client's cache, in sealed pages, in a session's results and in tombstones, and one answer carries
at most 1 MiB of them. Results are charged for theirs only at the next measurement, half a second later at most. The case `longest_lists_are_too_much_for_a_listing` makes, moves, lists and seals 2,200 such inodes.

## Checks
| Check | Result |
|---|---|
| The differential test, which now sets, reads and removes lists | No difference in their rules, from the first run on. One seed met [C33](bug-C33-new-owner-cannot-fchmod.md) in a new place: `fremovexattr` on a sticky directory |
| The same with holes and times of access, five seeds of 15,000 steps | 663 holes and 254 moved times agreed. Before that it found a new file with buffered bytes that showed an mtime of 1970. My first rule for `st_blocks` was wrong: a mount that has written a file may count its holes, and a file that is all hole has one block |
| The simulator, `--jobs acls`, 400 seeds | 198,587 calls, 54,631 early replies and 1,516 takeovers, with no broken promise. Its reference shares `Caller::may`, so it judges coherence and replays, not the rules |
| xfstests' generic tests of the group `acl` | 026 (told of the limit of 511), 053, 099, 105, 237, 307, 318, 319, 375, 444, 529 and 697 pass. 077 and 449 need a file system of a given size, and 389 `O_TMPFILE`. They were run one by one, with the functions that mount and clear the scratch tree replaced |
| The same with `nodefault_permissions` | 697 fails. It drops `CAP_FSETID` from uid 0, and without the kernel's checks only the uid counts |
| Six of the cases on Linux 6.1, emulated | Pass, with the same counts of trips |
| pjdfstest | All 8,798 pass, on both kinds of mount |

The differential test did not find [H281](bug-H281-a-descriptor-shows-an-old-list.md) in nearly 40,000 steps. Reading the kernel's source did.

## Review
By someone who wrote none of it, for 26 minutes, on real processes, the local store and Linux 7.3.

| Trial | Result |
|---|---|
| 21 kinds of call by a user whom a list shuts out or its mask would let in, on eight kinds of mount, in plain and sealed trees, against ext4 | `noacl` allowed up to seven that ext4 refuses ([H330](bug-H330-noacl-widens-access.md), mended). `nodefault_permissions` allows a watch and `dir/..`, as it does with modes ([H7](bug-H7-kernel-checks-nothing.md)). The rest agreed |
| 203 cases of names, access, pages, locks, appends and programs, with a build that showed root's files as another's, so that each of root's checks fetched a list, and that flipped a bit of each shown inode number | 201 passed. One takes `st_ino` for the stored number, as it may on rank 0, and one had been copied without its fixture |
| Ten scripts of a group's member on rank 1, with rank 0 stopped for 12 s | Nine ran. `rsync` waited, as it does with the first release |
| A list is removed while a friend has the file open, also with a squashed and a confined credential | Its writes land, and a new `open` is refused |
| An overlay on the mount, a user namespace, a snapshot from before a list changed | Right |
| Tens of thousands of directories with two lists of 511 entries | The mounts' memory had no fitting bound ([H331](bug-H331-long-lists-fill-a-mounts-memory.md), mended) |
| A member opens a pipe in a loop, while a list with a wide mask is set and removed 300 times | It got in 47 to 257 times, though neither state allows it: the kernel reads the mode and the list one after the other. On ext4 it got in 60 and 107 times. So this was left |
| One node changes a list 4,344 times, through five kills and six pins, while four processes on another check by path and by descriptor, and one of them writes | All 26,382 rounds of checks that lay between two changes were right |
| The tree of [189](189-a-tree-moved-in-and-out.md) through `import --tree`, a backup, a restore and a seal | No difference, and the same inode numbers after the restore |
| A tree moved in and out | No difference ([189](189-a-tree-moved-in-and-out.md)) |

The changed tests are as strict as before. The differential test's two wider tolerances only put an `fstat` first, and its checks of holes and times of access are new.
