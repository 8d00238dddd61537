# B380. A read that waits in vain for a smaller size shows zeros

State: a limit of FUSE

**How it showed.** It came with [the lease on pages](172-a-lease-on-pages.md). Four readers opened a file with no holes, and another node then kept lengthening and cutting it. With no fault, up to 2 of 128 plain reads had zeros, and 29 of 2,617 when the readers' node appended too.
The build before the lease had none in 16,363, and ext4 had 5 in 30 million. Each such read had taken over a second.

**Cause.** A short fill waits a second for the helper to lower the kernel's size, and was then answered all the same. That second runs out if the holder of the file's lock is waiting for the very page, as an append or an earlier touch does ([B241](bug-B241-a-truncation-lets-a-recall-lapse.md)),
or if the file changes again before each new reading.

**A first mend.** If its caller is in `read`, such a fill fails with EINTR. That unlocks the page too. After a read-ahead the kernel tries again by itself, so a program seldom sees the error, and most programs repeat the call.

**What that left.** The error: 3 of some 20,000 reads got it, beside 50 to 100 truncations a second. A fill for a mapping, for `sendfile` or for a caller whose call cannot be seen is still answered with zeros, and a `read` can find that page. An error would kill a mapper with SIGBUS.

**Zeros also remained if the readers' node appends,** by another way: 3 of 9,288 reads had them. In a run with a log line for it, no fill was answered with zeros knowingly. The cause was not known.
One guess was that the fence gives up after a second, while a touch has yet to cut the pages. Sweeping the padding up to the kernel's guess of an append's end did not help: 18 of 28,568.

**Mend.** A truncation now waits until each reading node has locked the file, and the other zeros came from a fence that was skipped. [200](200-a-truncation-locks-the-file-on-every-node.md) has both, and what FUSE forces on a node that misses the recall.

**Test.** Its cases in `cases/mappings/cached_reads.py`, of which the two steady ones fail without the mend. They and the race tester count EINTR as a failure.

**Less is left.** A truncation now waits 45 s for a silent node that has pages of a file which it also writes ([341](341-no-change-goes-past-a-silent-storer.md)). A fill that has waited in vain fails, unless its caller is seen to be in a page fault. A reader's grace period no longer ends after a second. The race tester's judge excused zeros beside a truncation for every call, and now does so only for `sendfile` and mappings.

**What stays open, and why.** `a_read_fails_if_its_node_cannot_take_the_smaller_size` is expected to fail. It needs no silent node: a read waits a second for the store, its own node truncates the file, and another then shortens it further. All three of the kernel's ways to a smaller size are then barred until the page is unlocked ([200](200-a-truncation-locks-the-file-on-every-node.md)).
An answer unlocks it with zeros for bytes that the file no longer has, and an error is passed to the reader after one more try. The mount chooses the error. Only reading round the cache avoids the choice, and that loses data with no fault (B21, B44).

[479](479-checking-the-proofs-about-pages.md) checks the proof.
