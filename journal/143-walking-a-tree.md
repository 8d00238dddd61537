# 143. Walking a tree without a request for each file

**Problem.** With intents, 99% of the changes of `cp -al` and `rm -r` were early, and they were still only 2.9 and 2.2 times as fast as on ceph-fuse. So we counted messages, for a tree of
3,564 files in 108 directories that another mount had just unpacked. Each file cost a query and a revoke besides its change.

| Queries, and resources revoked | `cp -al` | `rm -r` of the tree | `rm -r` of its copy |
|---|---|---|---|
| With intents and roaming | 4,203 and 3,775 | 3,818 and 4,613 | 3,931 and 364 |
| Listings kept, and runs given back | 459 and 200 | 367 and 561 | 3,460 and 545 |
| Attributes asked for ahead | 456 and 205 | 355 and 556 | 684 and 549 |

## Four causes
**The first answers in a directory could not be cached,** because its read grant was not durable yet. For a walk that is most answers.
- Doing without read grants would be simplest, now that a cache lease is a second. But some session is always absent at a takeover, so every change would then wait 1.6 s. Not built.
- A grant for a subtree would need a look upwards for every query. Not built.
- **A session that comes to eight new directories in a second *roams*.** One durable flag makes its grants count at once. A successor treats it as a reader of everything, and empties its cache.
  So a node that dies with the holder in the middle of a walk holds up all of that rank's changes for up to 1.6 s, where others hold up only what they had read.

**A client lost a directory's lease with its own first change there.** It now strikes out the name and the file, and tells the rank that it has. We did not apply the change to the cached copy, which would
have been a second implementation of every operation. The rank revokes anyway if the change turns out to be unusual, as when it meets a seal.
*This had a bug:* a file with two names in the directory was listed twice and struck out once, so its own `truncate` was not seen. My 3,000 seeds passed, and seed 207 of the suite's failed after the next rebase.

**The tree's maker was asked to give up each file in turn.** The design says to revoke by directory, but the rank keeps capabilities as hashes and does not know their directories. The client knows something as good:
files that were made together have neighbouring numbers. After eight revokes in one run of 1,024 numbers it gives back the run.

**A directory's lease does not cover files that were made elsewhere,** as in a tree of hard links. Covering them would cost a capability for each file, for every Python that lists a conda environment.
So only a client that is emptying the directory asks, for the next 128.

## What is left
`cp -al` makes 22 look-ups out of the kernel for each link, since it gives two whole paths several times. `rm -r` makes a look-up and an unlink for each file, and the unlink goes to the rank and its witness.
[142](142-intents.md) has the times.
