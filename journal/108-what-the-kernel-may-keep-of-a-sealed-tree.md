# What the kernel may keep of a sealed tree

**Problem.** A mount lets the kernel cache no name, because stock FUSE cannot take one back in time (journal 18). So each part of each path is a trip
out of the kernel, and a warm start of Python took four times as long as from a local disk (journal 100) while it asked the rank nothing. A sealed tree
never needs anything taken back. What was left to decide was how to let the kernel keep it without letting anybody past a permission.

**What is kept.** Names, absent names, attributes, listings, link targets and pages, with no expiry. Without `default_permissions` the kernel checks
nothing for a cached name, so names are kept only in directories that everyone may search, and `open` and `opendir` still come to the mount, which
decides them from the sealed attributes with no request. The top's own name is never kept, since the tree can be renamed or removed. Permanent names
above it are.

**Trips for one start**, from the example's environment five levels down, with the names above it permanent. These are counts, from `system.rankfs.counters`.

| | Ordinary mount, cold | Warm | Own mount, cold | Warm |
|---|---|---|---|---|
| The imports of `bench programs` | 2,105 | 1,036 | 698 | 86 |
| `import snakemake.cli` | 11,803 | 6,170 | 3,879 | 574 |

A log of a like start on the ordinary mount (with `-E`, 836 trips) had 514 look-ups of the top, 107 opens, 107 releases and 84 `ioctl`s. On the tree's own mount only the
`ioctl`s are left: Python asks whether each file is a terminal, and FUSE has no way to say "never ask again" to that. I found nothing else that could go.
The machine was too busy for times.

**Node ids.** The plan was to give everything under a top a node id of its own. That is right for files: an unlink of one of a file's other names
lowers the kernel's count, which would then stay wrong for good. For directories it would do harm. When a look-up gives a new id, the kernel drops the old
entry, so `getcwd` fails for whoever is standing there, such as the user who has just typed `rankfs seal .`. A directory has one name and is never unsealed, so it keeps its id.

The FUSE library sends a look-up's node id as the inode number too. So a file with an id of its own is answered with attributes that expire at once, and
its first `stat` fetches the true ones, for good. That is one more trip for each cold file. A tree's own mount has no other names to fear, and now uses the
inode numbers as ids; the cold counts above are from before that change.

**A tree's own mount** has `default_permissions`, and answers the first `open`, `opendir` and `flush` with ENOSYS, after which the kernel never sends them.
Two things follow that the plan had missed.
- The kernel's checks let root read everything. With a credential that squashes root, the mount therefore keeps deciding opens, and keeps only the names that an ordinary mount would.
- With no openings there is no `release`, and so nothing to end a lock. Locks there are left to the kernel, and hold within that mount only.

Its users skip the way to the tree. Checking that way as the user who mounts is not enough, since that is usually root. A mount for all users is made only if a stranger could take it.

**Sealing through a mount** is an extended attribute, `system.rankfs.seal`, because the kernel passes that on with the caller's identity and no check of its own. Reading
it gives the progress, or the reason for a failure, which an errno cannot carry. The kernel holds the top directory's lock during the call, so on that one machine a listing of the top waits until the seal is done.

**Checks.** The tests in `tests/cluster/mount/sealed.rs` were seen to fail with each of these defects planted: names kept in every directory, files without ids of their own,
and the kernel trusted under a credential that squashes root. I also ran the example pipeline once on two mounts and two ranks, with its environment sealed, and changed so that each
variant call hard-linked a sealed reference from the other rank. The holders were killed in turn, 16 times. All 1,279 variants were the same as on a local disk, and after
the environment's removal `rankfs check` found only the five inodes that should be left.
