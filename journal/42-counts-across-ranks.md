# Counts show only what has committed

**Problem.** A participant adjusted link counts, entry counts and times with its vote, and undid the counts on abort. So
`stat` could show a link that never came to be, and an aborted change moved a ctime for good. The simulator's judge
excused any count while a transaction was prepared, and so only `rankfs chaos` noticed, through a kernel that believed
a zero ([40](40-the-second-check.md)).

**What is possible.** A rename changes counts on two ranks, and one of them must change first. Unless readers of the
other wait, for a rank that may be dead, someone can see the one and then miss the other. So counts cannot be both
linearizable and available.

**Options** (on paper).
1. *Readers wait for every open transaction,* as they do for a name. Linearizable, but a reference file that every rank
   links is then unreadable whenever any rank is down.
2. *Apply at commit, and reply when every participant has made that durable.* Simple, but three journal commits in a row
   where there were two.
3. *Apply at commit, and reply when every participant has it in memory.* One more round trip and no more commits. But a
   participant's successor cannot know whether a prepared transaction was answered, so its readers must wait for the
   coordinator. That takes two failures.

**Choice: 3, and 2 for a file that has ever had three links,** whose readers therefore never wait. A path through a
directory does not read its counts. What remains is that, between a commit and its reply, a reader can find the new
name and the old count.

What it needed besides:
- The decision's record names the request, so that a retry at the coordinator's successor is withheld too, and so is an
  evicted client's tombstone.
- A successor acknowledges nothing until its predecessor's lease is over, since that one may still show the old count.
- A file gains a link only while it keeps one that no open transaction can take. So a count of zero is final with no
  reader waiting, and the code for negative counts is gone.
- Setting a directory's mtime does not commute with a rename that is applied late, so it waits for it.

**The judge** now accepts a count only if it is the true one, less some changes that have happened and were unanswered
when the call began. A change that aborts is in no order, so nothing can explain a count that includes it.
