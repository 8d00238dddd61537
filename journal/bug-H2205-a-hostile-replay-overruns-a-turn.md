# H2205. A hostile client can make one of a rank's turns too long

State: open, with no attempt

**Found by.** The simulator, in seed 60002837 of `--jobs hostile`, one of 5,000 ([448](448-the-last-checks.md)). `52e42752` fails that seed too. `938540b6` passes it, but deals it differently, so whether it is a regression is not known.

**How it showed.** A turn did 550 units of work, more than the bounds of a turn and of one task together. Those bounds are tiny in the simulator. The run ends there, so it shows no other harm.

**Cause.** Not traced. The last that the rank had been sent was the replay of a write with very many overlapping holes, on a new connection.

**Cost.** None, since nothing was changed.

**Test.** `seeds::a_hostile_replay_keeps_to_the_bound_on_a_turn`, in the simulator, is expected to fail.
