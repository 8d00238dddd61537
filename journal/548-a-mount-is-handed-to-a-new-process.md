# 548. A mount is handed to a new process

Any fix to a mount ended its node's jobs ([G2640](bug-G2640-a-mounts-upgrade-ends-its-jobs.md)). The kernel does not care who answers it. But a mount knows a great deal that nothing else does:
look-up counts, bounds on the kernel's sizes, the originals of mapped pages, which thread is in the middle of a rename, and its sessions' locks.

## The design
1. **The mount starts its successor,** when it is asked through a socket. So that has the same namespaces, control group, limits, environment and log, whoever asks from wherever.
2. **It drains.** New requests are set aside as bytes. Write-backs, releases and the helper's requests pass. Buffered bytes are committed, and every change is made safe. So no operation, byte or unsafe change is ever passed.
3. **It passes its tables** with `serde`'s derives on the live types, in MessagePack with the fields' names.
4. **The successor is the same client** after a pause, with broken connections and an empty cache. The ranks have always had to handle that, so no message changed. Leases on pages and lent names all begin in doubt.
5. **One word of shared memory decides who serves.** Both keepers go by it too.

### What a drain waits for
Work in hand can need a lock in the kernel whose holder's request has just been set aside: the helper's touch needs a file's lock, and a notice needs a page's. Nothing says which request that is.
So once an errand or a notice has lasted 4 ms, or anything else 200 ms, all that were set aside are served, and their callers stop at their next requests. Both times grow by an eighth of the drain's length, for slow machines.

Three waits can last for hours, and are ended instead. A wait for a file lock is given up and put back among the requests, and keeps its place in the queue as it does after a signal. So is a wait for a directory's lock, except in a `setattr`, whose look for capabilities has been used up.
A call that a limit on rates has put off is let go.

### The model
`crates/models/src/succession.rs` has the two processes and their keepers, with kills and pauses at every step. Each of six flaws breaks an invariant. Two of them were in the first design on paper:
- The old process killed a late successor and served on. The successor may just have taken over and spoken.
- A keeper only looked whether its process held the baton. A killed process dies thread by thread, so it can take the baton after its keeper has looked, and then nobody ends the mount. The keeper now withdraws the offer first.

The model at first let a killed successor go on to receive the tables, take the baton after its keeper had gone, and so leave the mount to nobody. It was landed without having been run, and CI found that.
The model was changed, and not the program: a keeper is woken only once every thread has the signal, and none of them then returns from a system call. The rule rests on that.

The simulator does not replace clients. Two tests drive the client's machine alone, and all else is on real processes.

## What else was weighed
None of these was built.

| Way | Why not |
|---|---|
| `exec` in place | The process id would stay, which supervisors like. But nothing is left to go on if the new program fails, and connecting to Ceph would be part of the pause |
| The asking command becomes the mount | It would have the administrator's control group and namespaces, and end with that login |
| Asking through the mount, by an attribute or an `ioctl` | It needs no socket. But root in any container that has the mount could have its own program run outside |
| A new session that takes the locks over | It needs new messages, a rank that is up, and a rule for a takeover in between |
| Passing operations that are under way | They are futures. Each would need a form to be saved in |
| Separate types for all that is saved | About three times the code, and a new field is forgotten in silence unless each struct is destructured. The client's machine has them, where little is passed |
| Postcard, as for other stored types | The next release would have to keep a copy of every table's old type. With names, a new field needs only a default. An unknown name is refused, so a renamed field cannot be lost |
| `FUSE_NOTIFY_RESEND` | Linux 6.1 lacks it |

## Figures
A development build, on three cores of a machine with a load of 55 to 90.

| | Calls were held up |
|---|---|
| An idle mount | 6 to 24 ms |
| Two mounts under the race tester, 14 shapes, 22 replacements each | A median of 11 to 98 ms, but 208 ms for `log-cut`. At most 0.79 s. None was refused |
| 500,000 known inodes and 10,000 open files, three times | 1.30, 1.22 and 1.00 s. The first `stat` afterwards took 0.37, 0.23 and 0.19 s more |

For the last, a node's default fields are left out, its attributes go as postcard, and the 64 shards are encoded and decoded by several threads. Those were chosen by counting fields, about 105 for each node, and their gains were not measured one by one.
`rankfs-differential --replace` agreed with ext4 on 7,197 calls, through 46 replacements, 27 moves and 6 takeovers.

### On Linux 6.1
The machine was so loaded that these prove little, and each ran once. Three shapes of the race tester passed, with 2 replacements and about 20 calls each. So did the cases of dirty pages and `syncfs`.
In the case of the supervisor, the new process did not start within its minute, and the old one carried on.
`rankfs-differential --replace` agreed on 438 calls, through 10 replacements. It needs ext4 on a loop device, and `lsm=yama` on the guest's command line. Without that, the guest's ext4 lets any user set `security.a`, which a mount refuses.

## What the first attack found
The model that wrote the servers' half tried it from its promise, with 22 trials and about 3,000 replacements. It met no wrong answer.

| Find | Mend |
|---|---|
| Each replacement left one more descriptor, 40 after 40 | The switch that aborts the connection was opened without `O_CLOEXEC`, where `fusectl` is not mounted |
| A job under `rankfs limit` made three of five tries fail, each after holding the node up for 2 s | No call is put off during a drain |
| A stopped mount was held up for 2 s, and the refusal said that it served on | It is refused at once, with what to do |
| With all servers paused, the refusal blamed another node | Its words |

## What is left
- A rank that is down keeps a mount from being replaced, if it has an unsafe change or a waiting call there. So does a `setattr` that waits for a directory's lock, or a seal that is under way.
- A pause of over a second has what any such pause has: another node's change may pass a reader's cached pages for that moment.
- A limited job's debt is forgiven, and the load of the last second is not reported.
- A SIGTERM that reaches the old process during its last moment is lost.
