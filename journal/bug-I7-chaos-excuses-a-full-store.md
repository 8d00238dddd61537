# I7. Chaos excuses any error near a full store

State: mended

**How it showed.** Once the store had been full, chaos let any error pass for 10 s, and no longer checked that a loss stays reported.

**Cause.** It did not look at which error it was.

**Mend.** A full store excuses only ENOSPC, and an opening that has lost its own bytes to it must go on saying so.

**Test.** `a_full_store_excuses_only_a_lack_of_room_and_its_losses_stay_reported`, in `chaos/src/check/contents/tests.rs`.

**Cost.** None.

**Review.** Read against the old rule: it excuses nothing that the old one did not. The judge has no excuse for the refusals of [A7](bug-A7-second-half-of-a-lost-sequence.md), so a long run in which an eviction meets a takeover may report them. The runs that are not ignored have no fault that aims at an eviction.
