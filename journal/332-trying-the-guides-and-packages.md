# 332. Trying the guides and the packages as a new user

**The problem.** Nobody had installed today's packages, the RPM had never been installed at all, and many of the guides' commands had not been run since they were written.

## Installing
From a fresh clone of `5a48fb40`, as root on Debian 12. The machine was at a load of about 120, and each cluster had one core. The builds had 16 codegen units, and shared one target folder.

| Way | The README's demonstration | Notes |
|---|---|---|
| `scripts/start` | 20,000 files through a takeover | The build took 3 min 51 s with ten jobs, and the rest 26 s |
| The `.deb`, by `apt-get install` | The same | The C example links against it. Purging leaves only the user `rankfs` |
| `cargo install --locked --git file://…` | The same | |
| The RPM, by `rpm --root --nodeps --noscripts` | The same | `rpm -V` is clean, and `rpm -e` leaves no file. The empty root has no shell, so its scripts did not run |

An ordinary user's mount could not be tried, since only root may open this machine's `/dev/fuse`.

## The guides
The commands of the guides to operating, importing and environments ran on a local cluster that `44879182` had made and filled, so that tried the upgrade too. The README's start on a local Ceph worked. The fuzzers, whose last recorded run was before the first release, [found nothing](../docs/fuzzing.md) in two minutes each.

| What was wrong | Mend |
|---|---|
| The installed guides' links to the journal, the examples and the Slurm scripts led nowhere | The packages have those too, for 4 MB |
| The steps for removing rankfs put back one of the five timers that it lowers in Ceph | They put back all |
| The changelog's steps had users mount before it told them that `.snap` shows old permissions, or that nothing may remount by itself | Both are steps now |
| A mount that could not open `/dev/fuse` blamed its directory | Its message names the device |
| `rankfs chaos load` refuses a cluster with a retired rank, and an audit of that empty history then reports broken promises | The guide says so |

## The guide to deploying
It was not repeated on separate machines. This is its earlier record.

At `ad2cba9`, this guide was followed from top to bottom on eight virtual machines: three for Ceph 16.2 with cephx, three with a monitor
and a server, and two compute nodes. Each of the last five ran a minimal Debian 12 under `systemd-nspawn`, and the `ssh` and
`scp` lines were carried out by hand. While both nodes wrote, renamed between ranks and read each other's files, a holder was
killed, the package was reinstalled and every daemon restarted as above, a holder's machine was destroyed and replaced, and a
server and a rank were added. No call failed. All came back by itself after those five were shut down together, with a
warning about absent clients: the old mounts, whose servers had stopped before they could close their sessions.
That was before each client had a Ceph user of its own, which has been tried on one machine only.
The upgrade from `44879182` has been tried on one machine only, with the local store and with Ceph 16.2, and so has the way back. The copies from `97cd377` and `324734a` were tried on the local store, with 1,778 names.
