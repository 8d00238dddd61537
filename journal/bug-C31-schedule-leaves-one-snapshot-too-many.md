# C31. A schedule that is turned off leaves one snapshot too many

State: mended

**How it showed.** `a_schedule_replaces_its_oldest_snapshots` failed once on a loaded machine: after `--keep 1` and then `--off`, there were two.

**Cause.** A snapshot that was being taken when the schedule ended was added afterwards, when there was no longer a number to keep.

**Mend.** Such a snapshot is dropped, as a failed attempt is. It does not replace the oldest, since the schedule may have been turned off to save that one. So the list that `--off` returns is final.

**Test.** `a_schedule_that_is_turned_off_while_it_takes_a_snapshot_leaves_the_list_as_it_was`, in the simulator, at every step of the attempt. It fails without the mend.

**Cost.** None.

**Review.** Someone who did not write it read it for a schedule that is turned off and on, or lowered, during an attempt, and for a successor that finds the attempt. Each ends with the schedule's own number. Nothing was run.
