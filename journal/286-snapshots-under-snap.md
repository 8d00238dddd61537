# 286. Snapshots under `.snap`, and several schedules

## The problem
A user who had deleted a directory needed an administrator to mount a snapshot. A daily schedule silently replaced the hourly one.

## The options
| Option | Against |
|---|---|
| A snapshot's id in every handle and cache of the mount | It touches the hot path, and every workaround for the kernel |
| A symlink to a second mount | It needs privileges, and mounts that something must end |
| **Nodes and clients of their own, in the same mount** | A client for each snapshot that is being read |

The last was built. A request pays one comparison of its node id, and a look-up one of its name.

## The rules, and why
- **By path, not by inode.** After `rm -r work; mkdir work` the user wants the old `work`. And the walk down the old path checks the old permissions of
  every directory above, so opening a directory today does not open what it once held.
- **It exists only where a snapshot has that path, and not for a call that makes the name.** Otherwise unpacking a tree that has a `.snap` would fail.
- **Inode numbers of its own,** or `cp .snap/monday/file .` says that they are the same file.
- **No set-id bits, capabilities or devices.** Removing a dangerous program must take it out of force.
- **The list of snapshots is never cached,** since a name can be used again. That is a request to rank 0 for `.snap` and one for the snapshot's name, on each walk.
- **The directory becomes a start** for loans, since a walk can leave a snapshot by `..`.

With 60 snapshots, the first `ls .snap` took 0.69 s and the second 0.03 s, in a build at level 1 under a load of over 100. The 60 sessions had ended 11 s later.

## Schedules
A schedule is known by its interval, so the command needs no new word. Each snapshot's nonce says whose it is. The stored catalog cannot get a field, so
the schedules are at the ledger's end, and the old one counts until they are first changed. Names stay `auto-N`, as documented, and the ctime of each under `.snap` says when it was taken.

## Review
An ordinary user ran 25 commands in and on `.snap`, among them `ln`, `mv`, `chmod`, `flock`, `tar`, `df` and a program, each just after root had listed it all. Nothing was changed, and no closed directory opened.
`mkdir -p .snap/x` makes a real `.snap`, which hides the snapshots until it is removed.
