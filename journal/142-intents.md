# 142. Intents: early replies unless two changes race

**Problem.** Only a client that kept to its own directory, or to its own prefix of a directory's names, got early replies ([32](32-the-shape-of-grants.md)).
A real pipeline does neither. One node makes a directory and another fills it, names are random, inputs are staged by link, and a third node deletes it all.
Each such change waited for the store. `cp -al`, `rm -r` and creates with random names were all only 1.4 times as fast as on ceph-fuse.

The cause was that a grant did two jobs. It kept replays independent of each other, which needs it to be exclusive. And it told a successor what to lock.

## The design
The two jobs are now apart (`rank/src/coherence/intents.rs`).
- **The conflict rule** keeps replays independent. The holder already knew what each undurable record had written. It now also knows what the early ones have read.
- **An intent** says what to lock, and any number of sessions may have one. It matters only if the holder and its witness are lost together ([126](126-witnesses.md)).

Write grants and prefix grants are gone. The last commit that has them is the parent of `73e8ae1`. Links, and renames of a directory within its parent, became early too.

## When a session gets one
Each intent is a place that a dead client could lock, so the question is how few will do.

| Rule | What happened | |
|---|---|---|
| With its first change in a directory | One `mkdir` locked the shared parent. Three older scripts failed, because their bystanders waited 45 s | Tried, and dropped |
| With its second change within 2 s | Two waits for the store in each directory: 216 for a tree of 108 | **Kept** |
| For a subtree, once it has lacked one in three of its branches | 12 to 24 waits for the same tree | **Kept** |

An intent for a subtree reaches eight levels, which bounds every look for one. It never rises past a change of owner, so `/projects` is not locked for working in three projects.
A directory that moves to another parent could leave or enter such a subtree, so that move is never early.

**Everybody links the same reference file.** With intents, one dead job would have locked that file for all, which `worst-day` forbids. So linking a file that has several names
earns no intent where the file lives, if another session has done the same there within 2 s. Those links wait for the store, as they did. A lone `cp -al` or `conda create` does not.

## What it costs
Without a witness, a dead writer in a shared directory now locks all of it, where a prefix grant locked only its own names and the listing. Journal 32 rejected that, and it is
acceptable only because a witness now usually survives.

## What went wrong
- My first script for the rule about reads passed with the rule taken out: it closed a directory behind a create, and that `chmod` also reads the directory's counts. The case that needs the rule is a
  refusal. If A is told "exists" and B then removes the name, both early, B's replay may come first.
- 2,000 random seeds noticed neither that breach nor a subtree that was locked only at its top, and 3,000 passed on code with four holes in it. A second reader found those within twenty minutes,
  and made a workload that does notice ([141](141-an-outside-check-of-early-replies.md)).

## Measured
`rankfs bench programs` at `480297a`, built as `scripts/start` does: seconds, through four mounts on RADOS with three copies. The four file systems took turns three times on one virtual machine of 8 cores.
That commit also has a witness, [143](143-walking-a-tree.md)'s caching, small files and followers, so the gain is not the intents' alone. Its host's speed drifted, and files were copied to it during our third run.

| | rankfs | ceph-fuse | MooseFS | JuiceFS | Times ceph-fuse, by round | Goal |
|---|---|---|---|---|---|---|
| `cp -al` | 1.69, 1.53, 3.40 | 12.0, 16.2, 12.2 | 2.47, 3.20, 2.74 | 3.76, 3.55, 2.87 | **7.1,** 10.6, 3.6 | 4 |
| `rm -r` | 2.40, 1.97, 4.79 | 10.6, 15.9, 11.9 | 2.70, 4.51, 3.84 | 12.7, 9.17, 9.33 | **4.4,** 8.1, 2.5 | 5 |
| Random names | 0.66, 0.67, 1.09 | 3.54, 5.47, 3.99 | 3.41, 4.45, 3.69 | 3.41, 4.73, 2.78 | **5.3,** 8.2, 3.7 | 6 |
| `tar -x` | 3.38, 2.89, 6.65 | 11.6, 11.0, 10.3 | 11.6, 9.63, 10.6 | 12.3, 15.2, 13.1 | **3.4,** 3.8, 1.5 | 3 |

By the median round `cp -al` meets its goal, and **`rm -r` and random names miss by an eighth.** All are faster than both peers in two rounds. In the third, `cp -al` was slower than both, and `rm -r` than MooseFS.
Over 99% of these changes are early, and most need no query. What is left is the round trip to the rank and its witness, which [127](127-what-a-witness-costs.md) puts at a quarter of the time.

In `workflow`, 12,951 of 13,887 changes were early: **93%,** for a goal of 90. Of the rest, 900 were links across ranks, 22 lacked an intent and 14 reserved blocks. None raced.

hpc/ior's mdtest with `-N 1`, 8 processes on four mounts of one rank, in thousands of files a second. "Before" is `e22c8f7`, on the same machine minutes apart, and that machine's speed changed by a third within such a time.

| | Create | Remove | Before: create | Remove |
|---|---|---|---|---|
| A directory each | 5.9, 6.2, 6.2 | 6.3, 6.7, 7.4 | 10.7, 8.8, 10.2, 11.1 | 2.8, 7.1, 2.9, 3.0 |
| One directory, 3,901 bytes a file | 2.9, 3.0, 3.0 | 5.8, 5.9, 5.8 | 4.4, 4.7, 4.9, 5.1 | 0.8, 0.9, 1.1, 1.1 |

Removal is now faster than creation, where the goal was half as fast. **But these creates, which were early already, have probably become slower.** Later runs gave 4.5 to 9.2 with no followers and 6.0 to 10.1 with no witness,
which is too wide to say which is to blame. It needs a steadier machine.
