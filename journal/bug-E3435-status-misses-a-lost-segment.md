# E3435. `status` is silent about a lost older segment of a journal

State: open

**Found by** the outside check ([576](576-a-record-of-the-last-code.md)).

**How it showed.** A segment before the live one was removed. `status` was healthy until a restart, at which the rank refused to start. `check` names it, and a repair loses nothing while the holder lives.

**Cause.** The holder never reads an older segment again.

**A mend to try.** Have the holder look now and then that each segment since its checkpoint is there, and write a checkpoint if one is not. None has been built.

**Test.** `status_names_a_lost_older_segment_of_a_journal` is expected to fail.
