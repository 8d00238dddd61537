# 452. Pollers and scheduling groups

**Problem.** The idle class orders threads only within one scheduling group. A site's jobs are in other cgroups than the mount, and where Linux has autogroups another session is enough.
Between groups, a [poller](451-pollers-in-place-of-followers.md) is owed as much of the core as its caller has had. So its answer does not push it aside, `sched_yield` does not hand the core over, and it spins until it has had its share or parks.

**Outcome: not mended.** The one thing that works does not work where a mount runs as a service.

The machine, the toy and the starts are those of 451. Each cell is eight starts, in seconds, with the mount's processor time in brackets.

| | The toy | rankfs, without the fast path |
|---|---|---|
| Jobs in another group | 2.7, 2.6, 2.6 (7.3) | 5.7, 5.3, 5.5 (20.8) |
| Jobs in the mount's group | 2.2, 2.2, 2.2 (5.0) | 5.4, 4.6, 4.0 (16.8) |
| **Pollers in a cgroup with `cpu.idle`** | 2.3, 2.3, 2.6 (5.5) | 4.8, 4.4, 4.5 (16.8) |
| Sleeping in `poll` after two empty reads | 3.1, 3.1, 3.1 (7.2) | 7.4, 7.6, 8.2 (26.4) |
| Yielding after each answer | 2.6, 2.9, 2.9 (7.7) | 5.4, 5.6, 5.9 (21.8) |
| A supervisor of nice -20 that spins for 20 µs a tick, to take the group's weight away from the pollers | 2.8, 2.9, 2.9 (7.5) | |
| That, and a time slice of 100 ms for the pollers | 3.0, 3.0, 3.0 (7.7) | |

With the idle cgroup the whole pipeline took 144 s and 406 processor seconds, against 170 and 551, in one run each.

- **Sleeping** lets the caller run, but each request then wakes every poller that sleeps.
- **The heavy supervisor** did what was meant: the group's weight fell from about 240 to between 15 and 58 on the pollers' cores. It was 900 on the core where that thread ran, and nothing was gained.
- **A nap** of 4 or 8 µs in place of a yield forces the hand-over, for the price of a timer. On a busy machine it could not be told from noise: 2.1 to 2.6 s against 2.4 to 2.9.

## Why the idle cgroup is only a patch
`cpu.idle` gives way to the groups *beside* it. So the pollers' group must be a child of a group that also holds the jobs.

| Where the mount runs | What can be done |
|---|---|
| In the root cgroup, under v1 or v2 | `452-idle-group.patch` makes one child there, and moves its pollers in. It is off unless the mount has `-o idle_group`. It was timed under v1. Its branch for v2 was never run, as this machine's cpu controller is bound to v1 |
| As a unit of systemd's under v2, beside Slurm's scope | A process's threads cannot leave its own subtree, and an idle child of that gives way only to the mount's other threads. This is from the kernel's documents and source, and was not tried |
| That, with the whole unit idle | Its network threads would starve on a full node, and lose their leases |
| That, with the pollers in a second process | They need the mount's memory. A process that shares it would not stop or die with the mount |

A mount should not make a cgroup at the machine's top by default, and as an option it would do nothing for a service. The patch has two more costs. An evicted poller is still in the idle group, and moving another thread out takes a grace period
of the kernel's, during which the supervisor does nothing. And a poller that joins holds the machine's one lock on cgroups, just as it becomes easy to starve.

FUSE over io_uring has a queue for each core, and its reader sleeps, so it is owed nothing. It would replace all of this, but was not available.
