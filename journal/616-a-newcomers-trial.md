# 616. A newcomer deploys, upgrades and restores from the documents

A tester, a model that had not seen the project, followed the guides as a site's administrator would. Until then nobody had run the units under systemd since the first release, or tried upgrades and `mount --replace` without having written them.
It read the README, the changelog, `docs/`, `--help` and the package's own scripts, and no source until it had met B2800.

## The site
Six containers on two cores of a very busy machine: an administrator's, three for the daemons, and two nodes. Each had its own namespaces, a fresh Debian 12, systemd 252 as its first process, sshd, and a read-only `/proc/sys`. Ceph 16.2 had three OSDs in memory.
The packages were `scripts/package`'s of `bec01b4e` (0.1.0), `751a547e` (0.2.0, a debug build) and `968c2e3c` (0.3.0). The guides' blocks of commands were cut out by a script and run as they stood, but for `root_cgroup`, which the containers could not allow.

Fourteen jobs on each node checked their own answers all along: a counter under `lockf`, a section under `flock`, locks that stay held, named and nameless files against a model, a dirty mapping, an own and a shared log, a listing that is half read, a working directory that moves, a running program, SQLite in WAL mode, and names and modes that pass between the nodes.

## The guides
Deploying, the full stop from 0.1.0 to either later release, the upgrade from 0.2.0, both ways back, removing, and the restore onto a new Ceph all worked. A tree's checksum was the same after each restore and full stop.
The upgrade's loop took 24 s, and no job's step took over 1.3 s. Installing a package restarted nothing, but for G2803. `systemctl reload` replaced a mount within its unit, in 0.14 s.

| What confused | Now |
|---|---|
| The guide began with no word of what a monitor, a server or a rank is, beside Ceph's monitors. A server's size was hidden under "Growing" | It opens with a table of the parts and their sizes |
| It never said to make backups | Step 6 |
| The upgrade's loop went on after a step had failed | It stops |
| "Do not install on a node before step 4" cannot be kept on a node that also runs a daemon | A table says what then happens |
| "New mounts are refused" before `finish`, though old releases' new mounts are served | It says "mounts of the new release" |
| After `rankfs down`, the new release's `up --mount` fails until `upgrade finish`. So does any full stop from 0.2.0 | The guide says so. `up` does not finish by itself, since that cannot be undone |
| A replacement was said to give a mount a renewed certificate. But a credential's name is never issued twice, and a replacement refuses another name | That claim is false |
| The settings did not say which copy of `rankfs.toml` to change, nor the trouble guide where a node's log is | Both name the paths |
| `seal` failed in the administrator's folder | [H2802](bug-H2802-seal-asks-for-a-clients-credential.md) |

## The pollers' cgroup under systemd
On an emulated Linux 6.1 with systemd 252, `root_cgroup` put the mount, its keeper and its helper in the root cgroup. They stayed there through `daemon-reload`, `daemon-reexec` and a replacement, and `systemctl stop` ended them.

But the root's `cgroup.subtree_control` had only `memory pids`, so no `fuse-pollers` was made. systemd added `cpu` when a unit with `Delegate=yes` started, and the mount then made the group, with `cpu.idle` at 1.
It took `cpu` away again when that unit stopped, and the mount went on serving. The guide now says when the option gains. The mount does not turn the controller on, since systemd owns that file.

## Upgrades
That took 30 minutes: 22 with `968c2e3c` as the new release, and 8 with `dba2c266` or `94cc8a2f`.

| Tried, under the jobs | Result |
|---|---|
| All daemons forward, all back, and forward again, with backups by both builds in one folder | No call failed |
| Daemons killed, stopped or restarted at random into either release, while both builds' commands pinned, took snapshots, set quotas, and added and drained a rank | No call failed. The longest step took 2.3 s |
| All three machines prepared at once; machines that lose power in step 3 | No call failed |
| `finish` beside a frozen old standby, a daemon that is put back, killed monitors, killed machines, a second `finish`, a paused Ceph, a full pool and a node that is cut off; and `finish` killed | The level rose or did not, and `check` was clean each time. Old daemons then exit, and say why |
| Every daemon put back too late | Jobs waited until the new program was back |
| Mounts and programs of the library that are too new, and a mount and a server of 0.1.0 | Refused, with the remedy |
| A cluster with one monitor, which gains two old ones midway | No call failed, and `finish` waited for those |
| The old program on a folder that has one backup from after `finish` | It refuses the whole folder until that one is moved out. So the guide now asks for a new folder |
| `prepare` for a monitor that is down | [G2801](bug-G2801-prepare-waits-for-its-own-monitor.md) |
| `needrestart` | [G2803](bug-G2803-needrestart-restarts-the-daemons.md) |

## Replacing mounts
That took 30 minutes too: 19 with `968c2e3c`, and 11 with `94cc8a2f`, which mostly repeated those trials, some beside dying daemons.

| Tried | Result |
|---|---|
| Over 500 replacements under the jobs, to and fro between 0.2.0 and 0.3.0. The new process, the command, the keeper or the helper was killed, any of the processes was stopped, or three ran at once | No call failed |
| 125 with the old process, the new one or both killed or terminated at a random moment | The mount went on or ended. All that was synced was there, in order |
| Files, a mapping and a directory that another node had removed; an open snapshot; `O_PATH`; a FIFO and a socket; four waiters for a lock on two nodes; a stopped job with dirty pages; an overlay; a bound file; Apptainer; a transfer by Samba | All went on, also through a handover, and the waiters kept their order |
| The program, the working directory, the output or `TMPDIR` on the mount itself; other namespaces; tight limits; a moved mount point; only a bind left; a racing `umount`; a service with `--foreground` | Done, or refused with the cause |
| 540,000 known inodes and 10,000 open files | Refused twice at the default of 2 s. With `--within 20` it held calls up for 3.4 and 3.5 s, on these starved cores. The job's exit then met [B2800](bug-B2800-unlocks-beside-thousands-of-files.md) |

Two small things stay. `systemctl reload` of a mount of 0.1.0 logs that it cannot be replaced, and exits with 0. And a user who has no `/run/user/UID` cannot have a mount replaced, for which the message guesses at other causes.

## Installed outside the checkout
The `.deb` had a debug build of `e72b2141`'s code, and `cargo install --git --debug` built `31b84582` without optimisation. In the containers, each ran the README's demonstration, and opened the stores of all four releases, with every file's digest right and a clean `check`.
The package's program and its copy of the example pipeline, on three samples, gave the disk's 120 variants while the two mounts were replaced 116 times. The unoptimised program was too slow for the pipeline: two tries were ended after ten and four minutes, the second while it was still copying the software in. A package of `94cc8a2f` passed the demonstration and the stores again.

Cargo calls the package 0.1.0, though the program says 0.3.0.

## Samba and Apptainer
| | Worked | Not tried |
|---|---|---|
| Samba 4.17, through `smbclient` | Reading, writing, renames, hard links, copies on the server, DOS attributes, access lists, `acl_xattr` and `streams_xattr`, with and without oplocks | Windows, two gateways, and an oplock against another node's write |
| Apptainer 1.4.5 from conda-forge, as a user | Building an image and a sandbox on the mount, running both from it, binds, `--containall`, `--writable`, `--writable-tmpfs`, and a directory as `--overlay` | `--fakeroot` and an ext3 overlay, which failed on the local disk too, for want of helpers. Running as root, which the machine's capabilities did not allow |

As root, Apptainer refuses a directory on a mount as `--overlay`, since it would use the kernel's.
