# 541. An upgrade between two real builds

The simulator runs one build, so it cannot show that the release before really reads what this one sends. `scripts/test-upgrade` builds the commit in `fixtures/previous-release`, and runs `cases/upgrades/rolling_upgrades.py`.

## The case
The old build starts the cluster, four mounts and chaos's load. Then:

1. Each daemon is prepared and restarted with the new build. Both builds ask for the status after each.
2. A monitor and a server are put back, and that server is given a rank. `finish` is refused, and a backup is not recorded.
3. A new mount and a replacement are refused. `finish` is killed, with the leading monitor and a holder, and run again.
4. A backup is recorded. Old daemons, `check` and `repair` are refused, while the old mounts and programs go on.
5. Every mount is replaced, with a lock and a nameless file held. All daemons are killed, and chaos's audit and judge follow.

A second case restores, with the old build, a backup that the new one made before `finish`.

CI judges no wait, since it runs beside other cases. Its store is in memory and its load keeps to six cores: a first try wrote 3.2 GB to the disk that those share.

It passed four runs on three starved cores. In a fifth, with five clusters on those cores and daemons that were not optimised, a backup gave up on its snapshot after 90 s.
So a backup may now give up under the load, and is then made after it. The second case has no load, and checks strictly what is recorded at each level.

## Building the old release
| Option | |
|---|---|
| One target folder for both | The crates of both have the same file names, so each build would overwrite the other's |
| Hard links to the dependencies | Cargo rewrites its fingerprints in place |
| A copy of the dependencies | Chosen. It is 650 MB, and only two of them are built again, for their features |

With every crate of ours optimised, that took 32 minutes of processor time on a crowded machine. Those that no daemon runs are now built plainly, which leaves 24.
The pinned build is judged in every later run, so a wrong answer in it could never be mended. The pin therefore waited for the mend of A2563.

## Moving a rank
A server that gets SIGTERM already handed its rank over. But it waits only 5 s for a standby, and cannot know that the daemon before it is not back. `rankfs upgrade prepare` waits until the cluster has been whole for 3 s, and then orders the handover.
At first that was all. But clients dial their spare connections 4 to 8 s after they hear of a standby, so with thousands of them a rank would have moved just before any had one. A rank with 200 clients now waits 12 s. That is by reading, and was not measured.

## Waits
`the_pipeline_goes_through_an_upgrade` runs `examples/variant-calling` on RADOS, with two ranks and two mounts. Four probes, one for each mount and rank, make, write, read, remove and sync files meanwhile.

Two runs had a quiet machine of 32 AMD EPYC cores, and release builds of `751a547e` and `0a4732cf` without link-time optimisation. In both, all 1,279 variants were the disk's, and none of the probes' 57,000 calls failed.

| During | The probes' longest call, in s |
|---|---|
| The start | 0.038, 0.029 |
| The monitors' turns | 0.019, 0.016 |
| The servers' turns | 0.067, 0.078 |
| `finish` | 0.011, 0.011 |
| Both replacements | 0.071, 0.075 |
| The rest | 0.019, 0.022 |

An earlier run had Ceph, the daemons and three jobs on three cores, of a machine whose load was over 150. The steps are told apart by the monitors' logs, to within a few seconds.

| During | Calls | The longest, in s |
|---|---|---|
| The start, and the monitors' turns | 14,858 | 0.75 |
| The servers' turns, with two handovers | 3,767 | 0.32 |
| `finish`, and both replacements | 2,733 | 0.28 |
| The 13 minutes after that | 212,878 | 0.78 |

No probe's call failed. The case's limit of 900 s ended that run while the pipeline was calling its 29th sample of 32, so its results were not compared.

## The attack
A model that had not written this tried it on real processes, from the guide. It lost no data.

| Find | |
|---|---|
| After `finish`, the old `check` said that the store was damaged, and advised a repair | Mended: it says to install the new release |
| The old `upgrade finish` succeeded, with nothing done, so a script on a forgotten machine would go on | Mended: it fails |
| `finish` does not wait for a standby that is silent. That exits when it wakes | The guide says so |
| The old `backup` is refused after `finish` | The guide says so |
| If all servers are prepared at once, ranks move to those that have been called ready | The guide says so. Each still hands over when it is stopped |

Paused old holders and monitors, a kill of all with a return to the old build, and 196 swaps of a mount between the builds under `races` all held.
