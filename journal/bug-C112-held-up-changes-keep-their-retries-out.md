# C112. Held-up changes that fill a credential's share wait for ever after a reconnection

State: mended

**How it showed.** 11,700 large changes of one credential waited at a rank, and their connections were reset. None had returned 92 s after the last fault.

**Found by.** A tester of a mend of [A9](bug-A9-job-never-hears-that-its-lock-was-lost.md), which had caused it, on real processes.

**Cause.** Each waited to be sent again on its new connection. That sending was deferred for lack of room, which the waiting ones held.

**Mend.** When such a change could go on, the rank forgets it instead, as a takeover would, and takes its next sending as new (`rank/src/rank/changes.rs`).

**Test.** The case `held_up_changes_that_fill_a_share_wait_for_ever_after_a_reconnection`.

**Cost.** It loses its place in the queue.

**Review.** On real processes, none of the case's 11,700 calls returned before the mend, and all did with it. Renames, removals and appends were also held up behind a stalled journal, while their mount's connections were reset before, around and after its return. All 36 succeeded, and none was made twice.
