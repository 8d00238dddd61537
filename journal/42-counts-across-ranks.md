# Counts show only what has committed

**Problem.** A participant adjusted link counts, entry counts and times with its vote, and undid the counts on abort. So
`stat` could show a link that never came to be, and an aborted change moved a ctime for good. The simulator's judge
excused any count while a transaction was prepared, and so only `rankfs chaos` noticed, through a kernel that believed
a zero ([40](40-the-second-check.md)).

**What is possible.** A rename changes counts on two ranks, and one of them must change first. Unless readers of the
other wait, for a rank that may be dead, someone can see the one and then miss the other. So counts cannot be both
linearizable and available. (That holds between two counts. Between a count and a name, the name can do the waiting.)

**Options** (on paper).
1. *Readers wait for every open transaction,* as they do for a name. Linearizable, but a reference file that every rank
   links is then unreadable whenever any rank is down.
2. *Apply at commit, and reply when every participant has made that durable.* Simple, but three journal commits in a row
   where there were two.
3. *Apply at commit, and reply when every participant has it in memory.* One more round trip and no more commits. But a
   participant's successor cannot know whether a prepared transaction was answered, so its readers must wait for the
   coordinator. That takes two failures.

**Choice: 3, and 2 for a file that has ever had three links,** whose readers therefore never wait. A path through a
directory does not read its counts. What remained was that, between a commit and its reply, a reader could find the new
name and the old count. [64](64-names-wait-for-the-count.md) ends that for a file's link count, by having the readers of the name wait.

What it needed besides:
- The decision's record names the request, so that a retry at the coordinator's successor is withheld too, and so is an
  evicted client's tombstone.
- A successor acknowledges nothing until its predecessor's lease is over, since that one may still show the old count.
- A file gains a link only while it keeps one that no open transaction can take. So a count of zero is final with no
  reader waiting, and the code for negative counts is gone.
- Setting a directory's mtime does not commute with a rename that is applied late, so it waits for it.

**The judge** now accepts a count only if it is the true one, less some changes that have happened and were unanswered
when the call began. A change that aborts is in no order, so nothing can explain a count that includes it.
With the old rank under the new judge, 4 of the first 1,000 seeds fail, as do three of the scripts in `sim/counts.rs`.

**What it costs.** `rankfs bench mdtest --only cross-rank` on RADOS, 16 clients, on separate machines whose round trips
take about 2 ms; old and new alternately, in operations a second:

| | Before (`915ddd4`) | After (`75c8d96`) |
|---|---|---|
| rename | 621, 647, 629 | 648, 723, 560 |
| link | 638, 587, 640 | 452, 518, 416 |
| unlink | 591, 626, 622 | 483, 526, 456 |

Each client there links one file over and over, so those two pay for option 2's third commit: a quarter and a fifth.
That buys a reference file that can be read whichever other ranks are down.

**The commits in a row** are the participant's vote, the coordinator's decision and, for such a file, the participant's
commit. The reply needs each. The first two could run side by side if the coordinator journaled its own part with the
prepares, and a transaction counted as committed once all of those were durable. But then a successor could no longer
presume an abort, and its own names would be in doubt while a participant was down. Not built.
