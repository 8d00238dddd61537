# C38. A directory cannot be moved to a place over 4,096 levels deep

State: open

**How it showed.** A move into a directory 4,200 levels deep gave ELOOP. Nothing was changed.

**Cause.** To rule out a cycle, one task climbs from the new parent and keeps all that it reads locked until it commits. Its budget allows 4,096 levels.

**Mend.** None has been tried. The climb would have to go in steps and keep its locks between them. Copy and remove instead.

**Test.** The case `move_to_a_very_deep_place_fails`, which is expected to fail.

**Cost.** None.
