# 457. No second trip for access lists

**Problem.** With `FUSE_POSIX_ACL` the kernel asks for a directory's list after each check, even if it has never had one ([187](187-the-kernels-third-trip.md)). That was 6.2 of a pipeline's 15.8 million trips, each with a notice.

| Option | Outcome |
|---|---|
| Keep the flag, and have the kernel keep a mode with no group bits, for which it skips the list | Not built. It needs a false group too, on *ordinary* directories, which breaks `chgrp`, set-gid directories and containers' roots |
| No flag, a wide mode, and the caller's stack at each request for a listed inode | The prototype. A stack costs more than the trip that it saves, and a project with a default list has one on every inode. It let overlays' users in |
| **No flag, a wide mode that the kernel keeps once, and true modes that it is made to drop** | Chosen. Only inodes with lists are treated differently |

## The design
The kernel shows an answer to its caller even if a notice has made it drop that answer. So a `stat` and a check need not be told apart: both get the true mode after a notice, and the kernel goes on judging by the wide one.
That is widened only by what the list gives to those whom it names, so a list that only lets a colleague pass needs no judging at all.

`/proc` is read only if the list gives the caller less than the mode does. For a reader of a file or a directory one look at the system call settles that. Otherwise the stack and the call say which rights are wanted, and a check that cannot be made out needs all that the mode gives.

After a list has changed the kernel must take the new wide mode in, and every notice could spoil that. I first meant to count a thread's answers, as `acls.rs` does. But a `stat` that is dropped proves nothing, and neither does a refusal, and a directory that is only stat'ed would never get its mode.
So the mount sends one notice, holds all further ones back, and has its helper walk there. If the helper cannot, the stack tells each request apart from then on.

**Overlays** ask under their mounter's ids, and judge their user by a copy of the kernel's mode. Once one has been mounted, each request for a listed inode reads the stack, and a check from `ovl_permission` is judged by the thread's own ids and capabilities.
That goes on after the list has been removed, since the overlay still has the wide mode.

**A sealed tree's own mount** has no flag either, unless its top has a list. With the flag a stranger's every path cost one trip for the top, whose inode is made before the kernel hears of the flag.

## Not on every kernel
From Linux 6.2 on, a mount without the flag is meant to cache no lists. But forgetting a list also forgot that rule, so a check cached "no list", and `getxattr` then said so with no request. `cp -a` would drop the list and widen the copy.
I knew of that from the kernel's source: 6.12's latest stable release has the mend, as has 7.3. No version number shows it, so each mount asks a scratch file system twice, and keeps the flag unless both requests arrive.

## What differs from ext4
- `statx` with `AT_STATX_DONT_SYNC` shows the wide mode.
- A sticky directory whose list lets others write is kept without that bit, or Linux would refuse to follow colleagues' links there. The ranks still enforce it, but `fs.protected_regular=2` does not apply. Through an overlay only that directory's owner can remove what lies in the lower layer.
- Through an overlay, a call by `openat2`, io_uring or a program of 32 bits needs all the rights that the wide mode gives.

## Tests
`cases/rights/widened_modes.py` makes up to 38 kinds of call as each of nine users on random lists, and compares with tmpfs: on two nodes, in a sealed tree, its own mount, `.snap`, a mounted snapshot, and two kinds of overlay. It found [H2322](bug-H2322-a-program-under-snap-needs-to-be-readable.md), which `bec01b4e` has too.
One more case changes a list 60 times beside loops of `fstat`.

## It is not the default
It was, for an hour. But lists had to work as on ext4, and the differences above remain. A tester and then CI's script also found two ways in which somebody was let in, the second by a rare race ([H2300](bug-H2300-a-removed-list-still-lets-its-user-in.md)). Nobody has tried to break that mend.
So a live mount keeps the flag, and this is what `-o noacl` does. A sealed tree's own mount still goes without the flag, since its lists cannot change.
