# 608. A second attack on backups

**The problem.** [The first attack](566-trying-to-lose-data-with-backups.md) took 20 minutes, and none of it was under load or on RADOS. Nobody had tried `repair --backup`, or the monitors' record of the last backup.

A model that wrote none of it read the guides and the code, and then wrote these attacks. They ran on real processes for about 65 minutes, on two cores of an overloaded machine. The model mended and built beside them, so its own attention to attacking was about half of that.

## What was found
| Bug | | How |
|---|---|---|
| [A2783](bug-A2783-two-restores-give-the-same-names.md) | Wrong bytes, after two restores onto empty pools | A comment named the danger, and only one of its three users guarded against it |
| [A2781](bug-A2781-a-repair-gives-up-a-snapshots-contents.md), [A2782](bug-A2782-a-repair-ignores-an-incomplete-backups-packs.md) | A repair gave up what the backup had | The guide's "all that it has is put back", against each filter in the code |
| [A2785](bug-A2785-two-backups-ask-for-one-snapshot.md) | Two backups took one name | Four folders at once |
| [A2786](bug-A2786-a-lower-keep-trusts-a-damaged-folder.md) | A damaged backup was called whole | Each file of a folder, damaged in three ways |
| [E2784](bug-E2784-the-last-backup-is-forgotten.md) | The warning fell silent | A lost rank map, and the code |
| [F2787](bug-F2787-a-restore-cannot-keep-a-repaired-store.md) | A restore and a repair that refused | Random histories |

[A2780](bug-A2780-a-repair-gives-up-what-was-left-out.md) was known already. The worst were all guessed from the code and shown within a minute. The random histories found no loss.

## What held
| Attack | Extent |
|---|---|
| Random histories: backups under load while a server or a monitor is killed, a rank is drained or a tree moves; left-out trees with links in and out; seals; a quota; killed backups, restores and repairs; undoings; wiped pools; damage that `repair --backup` must mend | 294 rounds, 34 of them on RADOS. Some had 400,000 more files, so that a backup trusts the last one |
| `repair --backup`, with every table, pack and block damaged | Killed at each of 397 steps |
| A restore with a left-out tree; an undoing | Killed at every 9th of about 650 steps; every 23rd of about 440 |
| A backup to a mock of S3, which gives up two older ones | Killed at each of 163 requests; refused from each of 134 on; a false 404 at each; a dropped or cut answer at every third |
| Ceph's gateway | Its quota; a repair from it; a killed restore from it onto a second Ceph, which kept the quota and the seal |
| A full disk | At each 4 KiB and each inode, with and without a lower `--keep`: 124 runs |
| Meddling with a running backup | Its snapshot removed, its folder moved, a repair, a restart of the cluster, an import |
| `snapshot diff` | Every byte as a name, and a path of 1,100 directories |
| A store and a backup of `bec01b4e` | Backups with contents into its folder, and a restore of each |
| Clocks | 8 and 400 days ahead, and back |

Not tried: a backup beside `upgrade finish` on a cluster of 0.2.0, for want of that build, and a real loss of power.

## What stays
- One false 404, for a pack that had just been written, was blamed on the data pool. The backup failed, and gave up no older one.
- Files that are deleted from the folder while a backup runs are noticed only by `--verify` or a full pass.
- A fetch cannot make a path of over about 4,000 bytes. It names each.
- Once, `check` found a lost pack of a snapshot after a repair that had reported nothing. It did not recur. The likely cause is that the search of snapshots passes over a damaged table, which the same repair then puts back. The guide says to repair again.
- A wrong guess: a backup's table would pass for another restore's, as its packs did. The repair refused it.

## The older tests that now pass `--metadata-only`
`d9d38b2f` added that option to each, and changed no assertion, limit or fault. So each is as strict as before, but no longer runs the default kind.
So 47 of the cases were run once without it, and 28 passed. The other 19 failed where they need the backup's snapshot: to keep blocks in the pool, to be listed, or to stage their fault. The case of E1228 passed without its two lines about that snapshot.

## Reading another's changes
| Change | Tried | Result |
|---|---|---|
| B2800, turns for the write-backs of an unlock | Twelve jobs on two mounts counted in 150 mapped files under `flock`. Most exited with the lock, and a rank's server was killed | No store was lost. It took 24 and 25 s, and 22 s without the change |
| G2801, `upgrade prepare` of an ill monitor | A frozen leader | It may be restarted, and no other may |
| H2802, the default credential | A `client.pem` that was damaged, and one that was absent | A damaged one silently chose `admin`, which its author was told |
