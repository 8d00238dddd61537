# I40. A short stall of the store calls a handover off, and its command waits on

State: mended

**How it showed.** With every sync of the local store held for 2.2 s out of each 4.7 s, `rankfs rank handover 1` in `a_rank_is_added_used_and_drained_under_load` had not returned after two minutes, and the rank had not moved.

**Cause.** A handover waits for a standby to catch up, and is called off when there is none. A standby did not count while its store had been silent for 1.5 s. The command is not told of that.

**Mend.** A standby whose store only falters is waited for, and a handover is accepted meanwhile. One that has died or lost the store still calls it off.

**Test.** `a_handover_outlasts_a_stall_of_the_standbys_store`.

**Cost.** None.
