# A3. `rankfs_sync` succeeds after writes were lost

State: mended

**How it showed.** A program wrote 8 MiB through the library and was evicted. `rankfs_sync` gave 0, with none of them stored.

**Cause.** It counted only the losses during the call.

**Mend.** The record of [A2](bug-A2-lost-writes-are-forgotten.md) is also kept for the whole client. The next sync of everything reports it, or else the client's closing does.

**Test.** `lost_writes_are_told_to_a_later_opening_and_to_a_later_sync_of_everything` in the simulator, and the case `library_sync_hides_a_loss`.

**Cost.** None.

**Review.** The original case passes, and the tests in `client/tests/machine/syncs.rs` were seen to fail with the mend taken out.
