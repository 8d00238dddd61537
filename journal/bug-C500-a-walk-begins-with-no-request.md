# C500. A walk that begins with no request sees old directories for good

State: mended

**How it showed.** A program opened a directory, mounted something on `/proc/self/fd/N`, and left that mount by `..`. Through the result it went on seeing a name and a mode that another node had changed, with the mount running. Two calls with `O_PATH` that looked alike did the same.

**Found by.** Reading [the loans' rule](220-lending-directories-to-the-kernel.md) for calls that reach a directory without checking any, and staging those.

**Cause.** Loans were reviewed only at a request, on the ground that the mount sees every start come about. Neither a mount on a descriptor nor the `..` out of it makes a request. And the second of two like calls was taken for the rest of the first one's walk.

**A first mend** marked more directories as starts, and added [a second defence](250-a-second-defence-for-loans.md) for those that were still unseen. That rested on the kernel's tick, which can lag for some milliseconds after a whole virtual machine has been paused.
No rule can do better while any directory above a start is lent: the two steps can be repeated up to the top, while the mount is stopped.

**Mend.** [No attributes are lent.](334-lending-only-names.md) So every walk begins with a request, wherever it begins.

**Tests.** `a_walk_that_begins_unseen_shows_nothing_old` failed before the first mend. `the_kernel_answers_nothing_for_a_stopped_mount` failed after it, by all three of its calls.

**Cost.** One trip at each step of a path, or two for a caller who does not own the directory.
