# 220. Lending directories to the kernel

**Now.** [Only names are lent](334-lending-only-names.md), and both options below are gone.

**Problem (C441).** Each step of a path cost a check, a request for the access list and a look-up. Run as at a site, by a user who does not own the software and five levels down, `examples/variant-calling` made 24.5 million trips.

## Options
| | Outcome |
|---|---|
| Lend only names, until the lease ends | An earlier prototype. It is strict, but saves one trip of three |
| Lend attributes too, until the lease ends | The same prototype. The kernel's clock lags after a pause, and it may take a timeout in late. So a call from a working directory or a descriptor could be stale |
| A mount for one user, with no checks in the kernel | Not built. `..` and `getcwd` follow other nodes' moves only at those checks ([C15](bug-C15-rename-sees-an-old-ancestor.md)), so it is less strict |
| **Lend with no timeout, and make every walk begin with a request** | Chosen |

## Why it is strict
Both holes of the prototype need a call that the kernel answers wholly from loans. A walk begins by checking its first directory, so if that one's attributes are never lent, no such call exists.
The mount reviews all loans at that request, by the true clock. If it is stopped, the caller waits. No timeout is left to be late, and so there is no alarm and no watchdog, and a revoke is answered at once as before.

What is hard is to know every directory at which a walk can begin, since `chdir` and `O_PATH` send no request of their own. But their walks also begin with a request, and there the mount reads the caller's system call from `/proc`.
With the file kept open that is 4% of the mount's processor time. A call that it does not know counts as the worst. A program that forges its call or path can make only its own view old.

**A wrong guess.** I first meant to take the new start from the last name in the caller's path. A symbolic link outside the mount defeats that. So such a walk is followed step by step.

**What it costs in trips.** An open directory can be reopened through `/proc/self/fd` with `O_PATH`, which makes no request at all. So a directory that has been opened stays a start, and Python lists every package that it imports.
`-o lend_listed` takes that risk. In sealed trees the kernel's checks remain too, for [C30](bug-C30-access-allows-too-much.md). Clearing the write bits at sealing would not end them, since root would still be told that it may write. `-o lend_sealed` accepts that.

## Measured
Optimised builds and the local store, on four cores of a machine with a load of 80 to 160 on 32. **So only the counts are sound,** processor time is a hint, and no ratio to a local disk was measured. One run each.

| A warm `snakemake --version`, four at once | Trips a start | The mount's processor seconds for twelve |
|---|---|---|
| `nolend` | 134,245 | 34.6 |
| **Default** | 43,480 | 17.5 |
| Default, `nofollow_callers` | 43,478 | 17.3 |
| `lend_listed` | 25,453 | 11.9 |

| The whole pipeline (`JOBS=4 examples/variant-calling/measure --store local`) | Trips | Requests | The mounts' processor seconds |
|---|---|---|---|
| Before | 24,460,997 | 22,733 | 730 |
| **Default** | 9,644,259 | 22,920 | 313 |
| Sealed in place, with `lend_listed` and `lend_sealed` | 6,717,610 | 17,642 | 240 |

Snakemake ended 1.8 s after its last job, so no long timer of its own was in that run's end.

**Followers stay for now.** Those twelve starts took 18 s with them and 25 without, which at that load proves little. Readers that simply sleep are on the branch `trial-sleeping-readers`, as `-o sleep`, and were not timed.

**A flush of a read-only opening stays.** Closing any descriptor of a file ends its process's `fcntl` locks, also those taken later through another, and only the flush tells of that.

## Tests
`cases/names/loans.py` takes twelve ways into a lent directory, stops the mount, and changes that directory from another node. In the simulator every read from a cache now goes through loans, and the breaches `UnrecalledLoans` and `EndlessLoans` are caught.

With rank 0 stopped, H38's case once waited 0.4 s against its limit of 0.25, at a load of about 100. Each name whose lease had lapsed was then recalled at once. The mount now first asks for it, for 20 ms at most.

## Review
Somebody who wrote none of it attacked it on real processes for 40 minutes, and found [C500](bug-C500-a-walk-begins-with-no-request.md), [H501](bug-H501-a-capability-passes-lent-names.md) and [C502](bug-C502-a-walk-waits-for-many-recalls.md).

These held: fifteen kinds of change to a lent directory, from its own node and from another; 1,561 changes of names beside busy readers; a directory bound on itself; `umount` just after a recall; and pjdfstest, with its directories kept busy.
After the mends, with mounts stopped at random for up to 1.3 s, the differential test agreed on 21,791 calls in three seeds, through 90 stops, and five shapes of the race tester passed. One more run differed in a time of access, since the script that kept directories busy had listed the local model.
The outside check found nothing in 54,836 calls through 30 faults. On Linux 6.1, emulated, the cases of loans pass. Two of them first ran out of their 900 s side by side on two crowded cores, and then passed one at a time on three.

The two changed tests are as strict as they were: they demand the old counts of a mount with no loans.
