# 117. A version that was taken back, and a commit that was too much work

## A commit named a version that had been given out again
**Problem.** Contents seed 5,715,508 ([112](112-checking-steps-1-to-3.md)). A commit says which version of the file its writer knew, so that a killed job's goes beneath its rerun's ([75](75-beneath-the-rerun.md)).
A client had early replies for versions 1 and 2, and built a third commit on them while its holder was dead. It was evicted, the rerun's truncation became version 1, and the commit, which had never been sent,
went out in the next session saying that it had seen version 2. The machine for contents did lower its versions after an eviction, but not in a change that it had already handed over.

| Option | What is wrong with it |
|---|---|
| Never give a version out twice, by putting the holder's epoch in its upper bits | A replay must give the version of the old epoch, so a receipt would have to carry that. A file that moves meets another rank's epochs. And the order of late writes uses "the very next version" |
| Name only versions that are safe | A client's own early truncation would then overtake its next write, and a late one would be dropped. A conditional truncation needs the exact version |
| Tie the commit to the session of the early replies, as its blocks tie it to theirs | The two sessions can differ, after a move. A tied change cannot follow its file to another rank. And contents do not know of every early reply: a truncation's caller may have gone |
| **Let the client's machine fail the change unsent** | Built (`client/src/machine/versions.rs`) |

The first three were rejected on paper. The machine knows every early reply and every unsent change. When a session ends and takes back a version of a file, each unsent change that names a version of that file fails, and
contents treat that as they treat being overtaken: they ask what the file is now, and build the change again. Nothing is lost that was not lost before, and a drain, which takes nothing back, never gets there.
The same rule covers conditional truncations and allocations, which had the same hole.

Reading for the rest of the class found three more ways to the same wrong answer. None was staged.
- The file moves after the eviction, and the commit goes to the new rank before the client has heard of it. Such a change now waits while another rank's session has early replies about its file.
- The driver polled contents before it passed on the notice of the eviction, so a timer could build a commit in between. The simulator's driver had the right order, and so could not have found this.
- Versions were lowered by one for each lost change, from the newest that the client knew. If it had learnt a later, true version from another rank meanwhile, that was not low enough. They are now lowered to just below the first that was lost.

## A write to many crowded chunks failed with E2BIG
**Problem.** From reading ([107](107-a-second-reading-of-the-rank.md)): 32 nearly full chunks of a file that a drain is moving are read once and written twice, which is more than a task may do. The bytes were then lost.

A smaller fixed number of chunks would only move the edge, since the cost depends on what other clients have put in them. So the rank now refuses a write of several chunks once it has used half of its budget,
and the client sends half as many pieces, and one more again after each success. One chunk always fits. The script that stages this, with tiny limits, also found that an answer of extents had a fixed allowance which those limits could not pay.
