# C112. Held-up changes that fill a credential's share wait for ever after a reconnection

State: mended

**How it showed.** 11,700 large changes of one credential waited at a rank, and their connections were reset. None had returned 92 s after the last fault.

**Found by.** A tester of a mend of [A9](bug-A9-job-never-hears-that-its-lock-was-lost.md), which had caused it, on real processes.

**Cause.** Each waited to be sent again on its new connection. That sending was deferred for lack of room, which the waiting ones held.

**Mend.** When such a change could go on, the rank forgets it instead, as a takeover would, and takes its next sending as new (`rank/src/rank/changes.rs`).

**Test.** The case `held_up_changes_that_fill_a_share_wait_for_ever_after_a_reconnection`.

**Cost.** It loses its place in the queue.
