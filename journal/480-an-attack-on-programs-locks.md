# 480. An attack on programs' locks, and on what a grant renews

A model that wrote neither tried to break [482](482-programs-are-hidden-locks.md) and [483](483-a-grant-renews-only-what-has-changed.md), on three mounts and two ranks of the local store. The builds were debug ones, and the machine was busy.

## Found
| Trial | Result | `bec01b4e` |
|---|---|---|
| A node runs 2,200 programs in 5 s, all end, and it pauses. Another opens one for writing | It waits 45 s, since a rank keeps only 2,048 idle marks for a session | No wait |
| With no fault, a file is overwritten in turn by a script and by an ELF program, while two nodes keep starting it | One SIGSEGV and two ENOEXEC in about 290 starts | Two ENOEXEC in about 440 |

Their author mended both ([B2423](bug-B2423-a-rank-forgets-which-locks-are-idle.md), [B2424](bug-B2424-a-script-becomes-half-a-program-as-it-starts.md)). Afterwards the writer did not wait, and about 1,100 starts had no crash. Three still gave ENOEXEC, as a script can that is emptied as it starts. An attempt to stage the second, by stalling `execve` on its arguments, showed nothing.

## Held
- Two nodes started a program that checks its own pages, while two overwrote it by truncation, in place and through a mapping. In 210 s, with 5 kills of holders, 7 handovers, 30 moves and 19 pauses, 369 runs were unharmed. The only error was ETXTBSY, and the file could be written at once afterwards.
- 1,278 starts, writes and renames across ranks, strictly in turn on three nodes, met no ETXTBSY and took 0.24 s at most.
- A backup with locks in it, once restored; a seal and a removal beside a run; a drain beside a dead node; writers that were killed as they waited; and `fallocate`, `ftruncate` and stores after `chmod -x`.
- Four jobs of three users kept 6 or 100 files open on two ranks, and changed them under a lock on another file. In 1,539 turns, half of them beside kills, pauses, handovers and moves, the kernel's size and the bytes by `sendfile` were always right.

**Wrong guesses.** The first program could not notice being replaced whole, since its code changed with its table. And the first trial of grants failed on every setting, because some of its jobs took `flock` and others record locks.

**Not tried:** RADOS, confined credentials, a node that is cut off from one rank, and older kernels.

## The changed tests
B2250's case now demands that `cp` waits, and then fails, and that the job is unharmed. That is stricter. Two others only lost their marks. Of the rank's deleted tests, those of silent, vouched-for and confined runners, of moves and of the status have successors in the simulator, by their names. The bound on a session's programs went with that limit.
