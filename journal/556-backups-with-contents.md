# 556. Backups with contents

**The problem.** A backup held only the metadata, so the loss of Ceph lost every file. A model that tried rankfs as a site's administrator put that first among the reasons not to move in.
Earlier tools of this kind had brought dozens of losses, so the aim was few rules, and one place that deletes.

## Finding what the folder lacks
| | Why not, or why |
|---|---|
| List the data pool | It costs as much as the pool is large, and has what no snapshot needs |
| Read all the tables each time | Exact, and it follows the number of files. It is kept for once a week |
| Have the ranks journal new blocks for each folder | New stored state, and a second truth that can drift from the rows |
| Look up every inode that a new table touches, in both snapshots | Exact, but 10,000 scattered lookups touch every partition. `diff` has to, and a backup does not |
| **Copy what any chunk in the new tables names** | Chosen. It needs no lookups. A block that the pool lacks is judged by its inode only then |

That copies a little too much, such as the blocks of a file that has just lost its last name. It must: a file made by `O_TMPFILE` gets its name in a later table than its chunks.

The rule rests on a hidden row staying hidden, and on a name always meaning the same bytes. A repair can break the first. Two restores of one backup onto two empty stores break the second, since both begin the same generation.
So a backup builds only on one of its own **lineage**, a random object that a restore or a repair deletes. And blocks and packs are named by their hashes too, so a file that exists is the right one.
That is also all that resuming takes. Packs are counted by adding the new tables' pointers and subtracting those of the dropped ones, and a restore counts them again.

## Deleting
| | Why not, or why |
|---|---|
| Store each backup's added and removed blocks, and delete along the chain | It follows the changes, but one wrong link deletes for good, and a restore brings old blocks back |
| Count references | The same |
| Sweep when an estimate of the garbage is high | A deletion shows only as a tombstone, which has no size |
| **Read what every kept backup names, then list the folder** | Chosen. The proof is fresh each time. It is dear, so it goes with the weekly full pass |

## A file for each block
Bundles would spare inodes and requests, but would need an index, and repacking in order to delete. Small files come in packs already.

## Leaving trees out
Quota trees would have told cheaply which files are scratch, but a file that is linked into a project may still be charged there. So the names are counted against the link count, at the cost of reading them all.
Removing the trees from the tables would make them absent after a restore. That means rewriting tables offline, so the files fail instead.

## A new Ceph
The trial by hand had to replace every Ceph key in the old cluster's credentials, and needed that cluster's folder to survive. No stored object depends on the cluster's id, so a restore now goes into a cluster that `rankfs init` has just made.
Following the guide showed one fault in it: `check` came before the removal of `restored`, and named every block of the trees that were left out.

A restore needed only one new step, which gives the data pool what it lacks. All after that is as before, the sealing included.

## S3
`object_store` would have brought `reqwest` and an async client, and by default asks a metadata address for credentials. `rusty-s3` only signs, and `ureq` sends. With `idna_adapter` held at 1.0, which drops ICU, the lock file grew by 30 crates.
A lease would have let a frozen sweep wake and delete what a later backup relies on. So the lock never expires, and is taken over only by whoever holds the same local `flock`.

## What it costs
[The guide](../docs/backups.md#speed) has the figures. Both aims were missed as measured.

- **A later backup in a twentieth of the first one's time.** It took a sixth to an eighth. The 10 million files had no contents, so the first took only 4.6 s, and a backup of nothing takes 0.3 s to connect and cut a snapshot. Its processor time was 0.3 s against 8.6. That many files with contents were not tried: at the import's 6,000 a second they would take half an hour to make.
- **80% of the store's rate.** It reached 46% at first. A guess that `load` read each block twice was wrong. But that gave each read a buffer of 16 MiB and then shrank it, which copied it. Reading the known length cut the processor time for 2 GiB from 4.7 to 3.8 s, and gave 47 to 53%. Ceph, the hashing and the writing all shared three cores, and `rados bench` does neither of the last two.

## What was tried by hand
- The guide, onto a second Ceph with another fsid and other keys, from an erasure-coded pool. The backups ran under load and a takeover, and the first restore was killed. `rsync -aHAXc` found no difference. Local commands stood in for `ssh`, the package and `systemctl`.
- A restore onto an empty local store, killed at each of its 701 steps and run again. CI takes four of those.
- SeaweedFS over TLS, with 1,300 blocks, so that a listing has two pages.
- 400,000 files, so that nothing is swept at once. A block and a pack were then removed from the folder. The next backup did not notice, and the one after a jump of eight days put them back and swept.

## What was wrong at first
[A2661](bug-A2661-faults-in-the-first-backups-with-contents.md) and [A2662](bug-A2662-a-repair-gives-up-what-a-backup-has.md), which a tester found. It was a model, and had written none of this.
