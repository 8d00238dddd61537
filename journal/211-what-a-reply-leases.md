# 211. Fewer requests to make and remove a tree

## The problem
A log of every request in `rankfs bench trees --scale 0.2` (1,347 files in 93 directories) showed three kinds of waste.

**A change took its directory's counts from its own author,** whose next call asked for them: micromamba does so for every file. A new directory's name and a new link's were asked for too.
- Applying the change to the cached counts would be a second implementation of the times' rules. Not built.
- Sending them with every reply would tax the library's clients, which seldom want them. A new field in the request would change the format of deposits. Neither was built.
- **The client keeps the capability if it has used the counts since its last change,** as it already could for a listing, and an early reply then brings the new ones. It also leases the new name.

**A reader got out of a remover's way only if it had files' counts.** A scanner has whole directories, and a reader of hard links had only names and cores. Now any of those counts towards giving back a run of neighbouring inodes.
Directories have runs apart, and their counts do not count, or a busy pipeline's clients would keep dropping their paths.

**`rsync` gives a new file the mode that it has.** [Such a call](119-messages-and-trips-for-a-small-file.md) was answered from the cache only after a commit, and now is after the create too.

## What each gained
| | Before | After | By |
|---|---|---|---|
| `tar`: look-ups and `stat`s | 202 | 6 | Replies |
| micromamba, unpacking: the same | 1,484 | 15 | Replies |
| micromamba, linking: the same | 6,907 | 25 | Replies, [210](210-caching-hard-linked-files.md), and a package with checksums. The first lacked those, so each link was also read, which took three of its five |
| `rm -r` of 2,000 task directories that two other nodes had read: revokes | 12,460 | 1,602 | Runs |
| `rsync`: changes | 8,439 | 7,102 | The mode |

**What it costs.** More changes find no intent yet, and wait for the store: 213 of that `rm`'s 12,257, from 18. The later build also has [narrower intents](232-intents-for-sweeps-only.md), and the two were not told apart.

## What is left
`tar` waits twice a file as an ordinary user and three times as root, and `rsync` five times: create, commit, times, mode and rename. Another node's next call must see each once it has returned.
To answer sooner, the rank would have to recall it from the writer, and a dead writer would then either lose an answered call or hold readers up. That was not built.
