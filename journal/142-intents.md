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

