# 564. Hiding a directory's group from the kernel

**Problem.** A pipeline made 15.4 million trips, and 6.2 million of them asked for an access list that did not exist ([187](187-the-kernels-third-trip.md)).
Doing without `FUSE_POSIX_ACL` saves them all, but the mount must then judge in the kernel's place. That let people in twice, and lists no longer worked as on ext4 ([457](457-no-second-trip-for-lists.md)).

## Options
The kernel skips the list only if the caller is the owner, the mode has no group bits, or it has the list cached. `fuse_perm_getattr` forgets the list before each request for attributes, and only an answer to `GETXATTR` caches one.

| Option | Outcome |
|---|---|
| Make `-o noacl` the default | No. Its differences are in who is let in, and a lost race lets somebody in |
| Leave the flag off until the file system has its first list | No. Mounts that are running then need all of 457, and nodes would differ |
| Make `GETXATTR` the only trip | No. That lends attributes, and an owner would make no trip at all |
| Show the caller as the owner | No. The kernel has one copy for all callers |
| **Keep the flag, and have the kernel keep no group bits, where that means the same** | Chosen. 187 and 457 had both turned it down, since a check cannot be told from a `stat` cheaply, and a false group breaks `chgrp` and containers |

Two things answer those objections.
- **Only one answer in thousands needs telling apart.** The kernel shows an answer to its caller even if a notice has made it drop that answer. So one check, proved by its stack, gets the groupless attributes. All later requests get the truth after a notice, which replaces the notice that came before each list.
- **Only root's directories are treated so.** A user namespace's capabilities reach an inode only if it maps the owner and the group, and an ordinary user's never maps root.

Inodes with lists are judged by the kernel as before. Both copies of a plain directory give the same rights, so a lost race costs a trip and never lets anybody in.

## What else had to change
- A first list can leave the mode as it is, and the kernel would not ask for it. It now counts as a change of rights, as a `chmod` does.
- The kernel takes the set-gid bit from a `chmod` by a root that has no `CAP_FSETID` over the inode, unless it is in the group. The mount puts it back.
- Nothing is hidden once an overlay has been mounted, since that copies the kernel's mode for good.

## What differs from a local disk
A `statx` with `AT_STATX_DONT_SYNC`, or for no basic field, shows such a directory with the group 65535 and no group bits. Before, it could be old but had once been true.
A member of the group 65535 is refused there. So is a `chown` by the root of a namespace that maps the machine's root and not that group.

## A wrong first try
I first told a check by the caller's system call, and hid the group only during an `open`. A loop of `stat` then gained nothing, and paid a look at `/proc` for each step. `call_costs.py` caught that.

## Tests
`cases/rights/groupless.py`. Its race, in which another node adds a list that shuts a user out, also ran for 150 turns with and 150 without delayed answers, and let nobody in.

## What a tester found
A model that had not written it found three differences, all for a root without capabilities.
- In a set-gid directory, a new file lost its set-gid bit. Such directories are now left alone.
- `chgrp` to the directory's own group gives EPERM if that root is no member, and `chgrp 65535` succeeds. The kernel judges both by its copy, with no request first. They stay, and are in the guide.
