# The kernel's third trip for each step of a path

**Problem.** On root's mounts the kernel checks permissions too ([H7](bug-H7-kernel-checks-nothing.md)). By modes alone it would refuse everybody whom only a list lets in, so it must be told of lists, with `FUSE_POSIX_ACL`.
It then drops its copy of a list at each look-up and each request for attributes, and asks again at the next check, unless the caller is the owner or the group's bits are empty. It does so even if there has never been a list.

## What it costs
A `stat` eight levels down, by the case `lists_cost_more_than_a_trip_for_each_step`:

| Mount | Trips, the owner | Trips, anybody else |
|---|---|---|
| `nodefault_permissions` | | 9 |
| `noacl`, which is as before | | 17 |
| Root's default | 17 | 25 |

With lists that took 308 µs of processor time, caller and mount together, against 241. Those are the medians of seven rounds of 2,000, with a debug build at a load of 130 on 32 cores, and the rounds ranged from 204 to 923. So trust the counts.

`scripts/permission-checks`, in trees with no lists. A project's tree belongs to root, and a group opens it to the user.

| Work | Tree | Trips, `noacl` | Trips, default | More | Requests, `noacl` | Requests, default |
|---|---|---|---|---|---|---|
| Five starts of Python | Own | 68,827 | 71,982 | 5% | 682 | 681 |
| | Project's | 68,827 | 99,652 | 45% | 681 | 681 |
| `tar -x` | Own | 26,117 | 26,119 | 0% | 3,212 | 3,212 |
| | Project's | 26,117 | 26,130 | 0% | 3,213 | 3,212 |
| 2,000 creates in one directory | Own | 42,016 | 44,017 | 5% | 4,017 | 4,018 |
| | Project's | 42,016 | 54,023 | 29% | 4,019 | 4,019 |

**So it is small in one's own tree, and not in another's.** What could be kept down was kept down: the trip asks no rank, reads no groups, and does not wait for rank 0, because the list is in the core that the check has just used ([186](186-where-an-access-list-lives.md)).

## Ways round it
None of these was built.

| Idea | Why not |
|---|---|
| Ask for `FUSE_POSIX_ACL` only once the file system has a list | It is settled at mounting, and a new list must count at once |
| Leave it off, and answer a check of a listed inode with a mode that suits its caller | The kernel keeps one mode for all callers, and another's answer or a `stat` replaces it. Keeping a mode of 777 there would open `access`, inotify and pipes again |
| Show an unlisted directory with no group bits, for which the kernel skips the list | A check cannot be told from a `stat` but by reading the caller's stack, which costs more than the trip. The kernel also judges `chgrp` by what it keeps |
| Say ENOSYS, at which the kernel stops asking | It stops for all extended attributes, for good |
| Drop the *second* trip, by letting the kernel keep a directory's attributes under the client's lease | This is the one to build: it would leave two trips for others, and one for the owner. But a look-up would need the directory's times, and each revoke a notice to the kernel ([95](95-who-checks-permissions.md)) |

## Choice
Lists are on by default, since the other default refuses people wrongly. A site that uses none can mount with `-o noacl`, and pays nothing. The mount and the ranks still enforce any list there ([H330](bug-H330-noacl-widens-access.md)). A sealed tree's own mount ignores that option: only the kernel checks there, and it asks once.
