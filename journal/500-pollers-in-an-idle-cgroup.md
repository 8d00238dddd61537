# 500. Pollers in an idle cgroup

**Problem.** A trip of the pipeline cost the mount 21 µs ([459](459-where-the-pipelines-time-goes.md)). Its jobs used 22 µs for each trip, and that is no coincidence. A poller is always runnable, so between scheduling groups Linux owes it
as much of the core as its caller has had, and it spins that away while the caller waits ([452](452-pollers-and-scheduling-groups.md)). Of two entities on a core, EEVDF may pick only the one that is behind. So no slice, yield or class within the group can help. Only the group's weight can.

## One caller on one core
A server in C that does nothing, and a caller that makes 16 trips and then computes for about 230 µs. Both are bound to one core, in different sessions. Linux 7.3, on a busy machine, one run each.

| The poller | µs a trip, as the caller sees it | The server's processor time | Empty reads a trip |
|---|---|---|---|
| In the caller's session: **the roofline** | 4.4 | 2.4 | 0.05 |
| In another, yielding when it finds nothing | 12.8 | 10.6 | 13 |
| Also yielding after each answer | 20.3 | 18.1 | 23 |
| With a slice of 100 ms, or of 0.1 ms | 12.5, 8.2 | 10.1, 6.4 | 11, 7 |
| In the normal class, or the batch class | 18.5, 19.9 | 16.3, 17.3 | 23, 20 |
| Sleeping in `poll` when it finds nothing | 6.4 | 4.0 | 0.9 |
| With its session at nice 19 | 5.0 | 2.6 | 0.06 |
| With a thread of nice -20 on another core, to dilute its group's weight | 5.0 | 3.1 | 0.16 |

## Options
| Option | Outcome |
|---|---|
| Dilution | Works here with no cgroup, and not in the mount (452). The mount's other threads would be diluted too, and one core's poller gets all the weight. Not built |
| A second process that shares the mount's memory, in a session or unit of its own | It would neither stop nor die with the mount, and its time would be hidden from whoever watches the mount. Not built |
| The whole mount idle, with real-time threads for the network | Those copy and encrypt, and would preempt jobs. Not built |
| Sleeping in `poll` after an empty read that follows an answer, or after each answer | Built, in [the patch](500-sleeping-pollers-and-counters.patch). With several callers every request wakes all who sleep, and a request that is passed to a sleeper is passed in vain. See below |
| **One cgroup with `cpu.idle` for all pollers, below the root** | Chosen |

452 had turned that cgroup down for three reasons.
- *Expelling a starved poller waits for a grace period.* No thread is moved by another now. The supervisor clears `cpu.idle` instead, while an evicted poller has yet to run. A pipeline with four jobs did that in 1,700 ticks.
- *A service cannot use it.* That stands. `-o root_cgroup` takes a mount out of its unit, and the guide's `fstab` line has it. It is no default, since the mount then escapes that unit's limits.
  Under cgroup v2 the group is a threaded child of the root. That was run on an emulated Linux 6.1, with cgroups laid out as systemd and Slurm do, but with no systemd.
- *Joining takes a lock of the machine's.* A poller joins once, and leaves after 100 ms at rest. That was 4,150 times in that pipeline, and 0.3% of the mounts' samples.

## Each change by itself
Four warm starts on six cores of a busy machine, with `-o noacl`, which makes 221,000 trips. The disk took 1.4 s. Two rounds each, in turn, without link-time optimisation. Its neighbours moved the disk's own time between 1.0 and 1.5 s, so the counts say more than the seconds.

| | Seconds | Mount's CPU s | Yields, thousands | Passed in vain | Looks for a core |
|---|---|---|---|---|---|
| No cgroup | 3.0, 2.7 | 3.5 | 1,636 | 10,400 | 4,600 |
| That, sleeping after an empty read | 2.8, 2.6 | 3.3 | 999 | 14,900 | 4,700 |
| That, sleeping after each answer | 2.8, 2.6 | 3.6 | 1,207 | 18,600 | 5,600 |
| The cgroup | 2.9, 2.5 | 2.6 | 177 | 10,700 | 3,200 |
| And its own request is fetched before a release | 2.7, 2.5 | 2.6 | 205 | 6,800 | 2,300 |
| And mail waits 15 µs for 6, and two late requests cause a look for six | 2.8, 2.4 | 2.5 | 110 | 3,700 | 1,600 |

A release has no caller, so any poller got it, and its own caller's request then stayed at the head of the queue for 50 µs. The next poller got that in place of its own, and so on. Mail now waits 20 µs. With 30, 1,700 were passed in vain.

## Without the cgroup, pollers can lose
A group's weight is spread over its busy cores, so on a large node a job has far less than the mount. I staged that with the jobs' session at nice 10.

| | Seconds | Mount's CPU s |
|---|---|---|
| The cgroup | 2.6, 2.8 | 2.7 |
| **No cgroup, as before** | **4.0, 4.5** | **7.1** |
| That, sleeping after an empty read | 3.6, 3.9 | 5.6 |
| No pollers at all | 3.1, 3.1 | 2.8 |

So the supervisor's account now charges a poller outside the cgroup for its spinning, and bars the pollers when that costs more than they save.

## A second look
A model that had not written it read the code, and ran two mounts' callers beside bursts of busy loops on three overloaded cores, twice for 25 s, in turn with `ca9f7bac`.
The slowest call in a thousand took 20 to 24 ms, from 34 to 41, and the longest 77 to 116, from 73 to 102. No thread but a poller was ever in the group. That was a few minutes, and no full attack.
