# B12. Appends of under 1 MiB are torn

State: partly mended

**How it showed.** Another node's records came inside a `write` of 1,047,576 bytes, and inside a `writev` of 30 KB in 300 buffers.

**Cause.** The kernel cuts a call at 256 pages or buffers, and does not say that more will follow.

**Mend.** For an append of 256 bytes or more, the mount reads the call's whole length from `/proc`, for `io_submit` too. It keeps the first parts of a call of up to 1 MiB until the last has
come, or until the thread has left that call (`mount/src/ops/writes.rs`).

**What is left.** A call through io_uring, or one by a thread that the mount could not trace, is still cut. If a call stops at a bad address, its first parts wait up to 100
ms, or for the next write, `fsync` or `close`.
The kernel holds the file's lock throughout a call, so a touch by the helper would show where an unseen call ends. But a last part looks like any other, and the lock is given back only after its answer. So every unseen append of 256 bytes or more
would have to return before its commit, which is [B46](bug-B46-appends-by-io-uring-are-held-back.md) again and lets it land after a rerun's (A45). That was not built. Nor was the other way, in which the rank holds other nodes' appends back until the call has ended.

**Test.** The cases of B12. The one with a bad address only guards the mend, and passed before it. `appends_by_io_uring_are_torn` is expected to fail.

**Cost.** A read of `/proc` for each such append. 5,000 appends of 4 KiB took 0.58 s before and 1.58 s after (medians of three, on an overloaded machine).

**Tried and failed.** Finding the length of an append by io_uring in the program's ring. The case then had no broken runs in place of 328. But each `writev` of two buffers took 4.1 ms with a ring of 256 entries and 52 ms with 4,096, in place of 0.7 ms, and an old entry could pass for the request's. It was taken out with [B79](bug-B79-a-read-overwrites-a-mapped-file.md).

**Review.** Someone who did not write it read it for ways to lose parts that were acknowledged, and found none. They ran its cases, and staged nothing new.

**With the lease on pages.** That other way is now built ([172](172-a-lease-on-pages.md)). An append of 256 bytes or more whose call cannot be seen takes the lease for its node alone, and a recall of that waits until the helper has had the file's lock.
The case with io_uring went from 125 broken runs to none, and the race `long-appends` from failing every round to none. What is left is a recall that lapses. Each change of hands costs a recall and an errand of the helper's.

**Checked in the kernel's source.** The loop of `fuse_get_user_pages` ends at `max_pages`.

**A silent appender is waited for** as a storer is, for 45 s ([341](341-no-change-goes-past-a-silent-storer.md)). An append can still be torn by a longer silence, by a takeover, or if its thread stalls for a second in the middle of it on a node that is in touch.

**Waiting for a stalled appender was built, and undone** ([the patch](bug-B12-wait-for-the-append.patch)). Its mount gives the lease back after a second, and its client tells the rank to go on. Both were made to wait for the end of the call, for up to 45 s, and the case then passed.
But a tester, which is a model, then hung unseen appends beside mapped stores from two nodes for over 22 s, with no fault, in three runs of three.
Its stacks show a circle. The appender holds the inode's lock, and waits for a page that it must drop. That page's fill waits for the recall, and the recall waits for the lock. Only the timer breaks it.
That tester's two cases now guard against such a wait: `unseen_appends_do_not_wait_for_others_under_a_lock` and `unseen_appends_do_not_wait_for_stores_to_their_logs_heading`.

Two other rules were weighed, and not built. Refusing the rest of the call gives a short count, after which the program writes the rest, and the file is torn just the same. Waiting only while no fill of that file waits would avoid this circle, but any reader of the log would end the wait, and two nodes could still close a circle through two files.

**What is left.** The first part must be committed when it comes, since it may be the last. If the rest never comes, others must either wait for ever or go on, so some bound has to stay. `an_unseen_append_that_stalls_stays_whole` is expected to fail. Nothing was tried for a takeover.

**Larger requests** end it where the kernel allows them ([479](479-checking-the-proofs-about-pages.md)). Elsewhere the proof stands.
