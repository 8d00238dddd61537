# E3435. `status` is silent about a lost older segment of a journal, and other reports mislead

State: open

**Found by** the outside check ([576](576-a-record-of-the-last-code.md)).

**How it showed.** A segment before the live one was removed. `status` was healthy until a restart, at which the rank refused to start. `check` names it, and a repair loses nothing while the holder lives.
Elsewhere, `check` pointed to a `repair` that found nothing, and a repair called a removed left-out file a loss ([601](601-an-attack-on-unread-mends.md)). The reload of a mount of 0.1.0 fails with status 0.

**Cause.** The holder never reads an older segment again.

**A mend to try.** Have the holder look now and then that each segment since its checkpoint is there, and write a checkpoint if one is not. None has been built.

**Test.** None.
