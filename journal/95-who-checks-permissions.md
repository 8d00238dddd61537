# Who checks permissions: the mount, or the kernel too

**Problem.** The mount and the ranks check permissions, and the kernel checks none ([entry 17](17-what-fuse-allows.md)). Tests from outside found what that leaves open, because the kernel does some things
without asking. A stranger could watch a closed directory with inotify, pass through one by `.` and `..`, link to root's private file in spite of `fs.protected_hardlinks`, and use pipes and sockets whatever their
modes. A process also kept a group for a second after it had left it. The mount option `default_permissions` has the kernel check as well, and closes all of these at once. Should it be the default?

## Both, measured
`scripts/permission-checks` runs the same work through mounts of each kind, as an ordinary user, five levels down. The mount now counts its own trips out of the kernel and requests to ranks, in the attribute
`system.rankfs.counters`. The counts below are of a warm round on the local store. They hardly varied between three runs.

| Work | Trips, mount checks | Trips, kernel too | Requests, mount checks | Requests, kernel too |
|---|---|---|---|---|
| Starting Python from the mount five times, with nine imports | 37,922 | 68,742 | 75 | 75 |
| `tar -x` of Python's library, 54 MB | 23,086 | 31,448 | 4,513 | 5,940 |
| 2,000 creates with random names in one directory, from two mounts | 24,009 | 42,016 | 6,002 | 9,952 |
| `touch` on rank 1, after rank 0 has been down for 11 s | Done in 0.04 s | Still waiting after 15 s | | |

The times are from a later run, at `65a4c5f`, on 8 idle cores. Each is the median of three rounds, in seconds. A project's tree is one where every step depends on a group.

| Work | Own tree: mount checks | Kernel too | Project's tree: mount checks | Kernel too |
|---|---|---|---|---|
| Starting Python | 1.54 | 2.20 | 2.81 | 3.49 |
| `tar -x` | 2.88 | 3.48 | 2.53 | 2.85 |
| Creates in one directory | 1.93 | 2.93 | 2.37 | 3.29 |

That was before groups were kept for a millisecond, which is why Python was so much slower in the project's tree.

The reason is that the kernel asks for a directory's attributes before each step through it, in a request that is the same as a `stat`'s. So each step is two trips, and the answer must have the directory's times.
Every create revokes those, which costs the extra requests, and no shadow has them, which is the wait for rank 0.

I looked for a way to have the kernel's checks without that, and built none of these.

| Idea | Why not |
|---|---|
| Let a look-up's attributes last one tick, so that the check which follows uses them | A `stat` in that tick would use them too. They would need the times again, and an `fstat` could be stale |
| Answer with old times while the directory's rank is down | The same answer goes to a `stat`, which would be a stale read |
| Tell the two requests apart by the caller's system call in `/proc` | A read of `/proc` for every step, and the caller can forge it |
| Keep the mount's checks, and give a stranger its own inode of a closed directory to watch | That works for pipes ([entry 96](96-workarounds-that-watch-nobody.md)). But the kernel has one entry for each name, and replacing a directory's detaches whatever its owner has mounted inside |

## Choice: the mount checks, and the kernel's checks stay an option
The kernel's checks break a promise, that jobs on other ranks go on while rank 0 is down, and add 36 to 81% to the trips, which are what a real pipeline pays for. So the mount closes what it can by itself.

| Hole | Now |
|---|---|
| `protected_hardlinks` | Closed. The mount checks it at `link`, from its cache, and reads the setting only when it is about to refuse |
| A dropped group | Closed, but for the millisecond below |
| Sockets, and pipes for those with no right to them | Closed |
| Devices | Closed: `-o dev` implies `default_permissions` |
| inotify; `.` and `..`; the other right to a pipe | Open, unless the site mounts with `default_permissions`. [The compatibility notes](../docs/compatibility.md#permissions-and-access-control-lists) say so |

The kernel's source shows one more. When we refuse a stranger's look-up of a directory that the kernel has cached, it takes the entry for invalid, and detaches what is mounted inside. I could not make Linux 7.3 do that,
and had no older kernel to try. It is in the notes as a risk.

## Groups
A request does not carry supplementary groups. The mount used to read them from `/proc` for every user but root, and keep them for a second. Entry 17 held that it could not know in advance whether they matter, and it need not.
An operation now runs first with *unknown* groups, for which a check passes only if the file's group and others both have the right. That is sound for a mode such as 0604 too, where a group takes access away, and
it holds at the rank, whatever has changed since the mount looked. Only a refusal makes the mount read the groups and run the operation again. A refused read comes from the cache. Before a change, the mount looks at the
directory's cached mode, so as not to spend a request on the refusal.

That made no read of `/proc` at all in a user's own tree or a public one. **My first version kept nothing,** and I took that for the end of it. But a project's tree, with mode 2770 throughout, is what a genomics site has, and there
every step of every path depends on a group.

| Five starts of Python in a project's tree, 37,922 trips | Reads of `/proc` | |
|---|---|---|
| Keep nothing (`3d18ade`) | 27,665 | Exact. A read takes 14 µs of processor time |
| Keep the file open, and read it again each time | As many | Exact, and 8 µs each. Only that was measured |
| **Keep them for a millisecond, if the thread cannot change them** | 1,353 | One for each millisecond of work at most, so fewer on an idle machine |

A thread that has the privilege to change its groups, such as a file server's, is never trusted with a copy. Any other can lose a group only by running a set-user-id program or entering a user namespace, and is then
judged by what it had a millisecond before, when it could have opened the file anyway. That is a bound and not a proof, and the notes state it.

The groups are also used only if `/proc` shows the user and group that the request names. Otherwise the thread is acting for someone else, or `/proc` is another namespace's, and they stay unknown.
