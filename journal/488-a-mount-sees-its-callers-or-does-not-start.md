# 488. A mount sees its callers, or does not start

**The problem.** A FUSE request lacks its caller's groups, its call's flags and which call it belongs to. The mount reads those in `/proc`. Where it could not, it had a second set of guesses, in 25 files, and a dozen open bugs that no guess could mend. It also chose between the two ways by a wrong test ([C2441](bug-C2441-under-yama-dot-dot-leads-to-the-old-parent.md)).

**The rule.** A mount of the live tree proves that it can trace, or says what it lacks and ends. The guesses are deleted.

## The proof
| Option | Verdict |
|---|---|
| Read its own stack | That was the bug. Every process may look at itself |
| Read Yama's setting | It misses other security modules and user namespaces. It is read only to word the error |
| A child alone | Not enough: a parent may look at its own user's child with no privilege |
| **Three capabilities, and then a child's call, stack and memory** | Chosen (`callers/src/sight.rs`) |

`CAP_DAC_OVERRIDE` is among them because another user's files in `/proc` have mode 400. The old test had missed that too. A policy that allows the child and forbids some other program still passes. That program's call is then unknown, as io_uring's is. So is every call if tracing is forbidden later, and the deletion had made that unsafe in one place ([C2442](bug-C2442-tracing-is-forbidden-after-the-start.md)).

## The edges
| Case | Decision |
|---|---|
| `-o ro` on the live tree | Refused too. Other nodes still move its directories, so `..` would be wrong |
| A snapshot or a sealed tree | Starts for anybody. Nothing in it moves, and groups need no privilege |
| A private PID namespace | Starts. The kernel gives all outsiders the number 0, and they get EACCES |
| Write-backs and releases | Also come as 0, and are served. So are an outsider's `close`, `fsync` and `syncfs`, which only save, and `statfs` and a `stat` of the top, which `df`, `umount` and a bind need. So are reads through a descriptor, since [C2445](bug-C2445-a-loop-device-fails-in-a-pod.md) |
| When `status` tells of it | From the first outsider on. A site that runs everything in one container hears nothing |

**A wrong guess.** A sealed tree's own mount seemed exact for outsiders as it was. The new case showed a group's member refused: the kernel had let it in, and the mount then judged it again with no groups. There an outsider now counts as root, which is what the kernel's cache made of every later caller anyway.

## The kernel always checks permissions
`nodefault_permissions` was there for private mounts, and for those that could not read stacks. It is now accepted and ignored, so a line of fstab still mounts. That deleted some twenty branches, the handler of ACCESS, the private inodes of pipes, and three of the differences that the differential test had to tolerate.

**The price.** A private mount was faster: at `976ac3fd` the pipeline took 3.3 times the disk's time on one, against 4.4. It also lacked C33.

## The tests
The cases of private PID namespaces also passed on an emulated Linux 6.1, by hand.

Cases of mounts that no longer start were deleted. But many had used such a mount only to reach the code for unknown calls, which io_uring and programs of 32 bits still need. Those are kept, on a debug build that knows no caller's call (`Breach::CallsAreUnknown`), with the same limits. So is the condition, which is now `unknown-calls`.
