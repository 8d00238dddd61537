# C500. A walk that begins with no request sees old directories for good

State: partly mended

**How it showed.** A program opened a directory, mounted something on `/proc/self/fd/N`, and left that mount by `..`. Through the result it went on seeing a name and a mode that another node had changed, with the mount running. Two calls with `O_PATH` that looked alike did the same.

**Found by.** Reading [the loans' rule](220-lending-directories-to-the-kernel.md) for calls that reach a directory without checking any, and staging those.

**Cause.** Loans were reviewed only at a request, on the ground that the mount sees every start come about. Neither a mount on a descriptor nor the `..` out of it makes a request. And the second of two like calls was taken for the rest of the first one's walk.

**Mend.** The parent of an opened directory is a start too, unless the opening is an `opendir`'s. A check of a start counts as a new walk, unless the path is absolute and leads through no descriptor.
For all starts that are still unseen there is [a second defence](250-a-second-defence-for-loans.md).

**What is left, and why.** That defence rests on the kernel's tick, which can lag for some milliseconds after a whole virtual machine has been paused. No rule can do better while any directory above a start is lent: the two steps can be repeated up to the top, while the mount is stopped.
To lend no such directory would bring back about two thirds of the trips.

**Test.** `a_walk_that_begins_unseen_shows_nothing_old`, which fails without the mend. In the simulator, the breach `OpenGates` is caught.

**Cost.** Two trips for each busy directory every 250 ms, and two at each step through the parent of a directory that was opened by `open`.
