# 412. Moving a bound entry

**The problem.** [381](381-binds-that-cannot-follow.md) let a file's bind go at another node's rename, and refused the container instead. That missed the mount's own namespace, and any that the container made later. A directory that could not be followed lost its mounts too.

## Files
381 had ruled out a rename by the helper, for two reasons. Both have a way round.

| Obstacle | Way round |
|---|---|
| The look-up of the new name holds the directory's lock | It gets ESTALE, and the second walk waits for the helper with no lock |
| The kernel will not rename a mount point of the caller's namespace | The helper's thread takes a private namespace, and detaches all of it |
| A look-up of the old name does not know the new | The entry is **parked** under an alias until the file is found again |

The refusals stay, so a move that fails leaves things no worse than they were. A file with several names is not followed, since nothing says which is the new one.

**A wrong guess.** The first version interrupted every look-up of an old name for which the kernel had an entry that the mount did not know. A file that came back to its name had just such an entry, and Python repeated its `open` for eight minutes. That guard now ends 5 s after the move.

## Directories
One that has left the mount, or whose new place is taken, is parked as well. That needs only a look-up of its alias. It also ends the circle of two directories that have changed places.

An alias shows in the table of mounts, so it works for whoever has a mount under it. Anybody else gets EINTR, since it would lead round the new directory's permissions.

**Cost.** The first use of a bound file's old name can give EINTR, as a directory's could. With these mends and those of 410 and 411, 2,000 plain renames took 6.9, 8.0 and 11.2 s, against 6.0, 7.3 and 7.4 before. Those were debug builds in turn, on a very busy machine.
