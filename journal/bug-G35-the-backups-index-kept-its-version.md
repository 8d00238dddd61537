# G35. The backup's index changed its layout and kept its version

State: mended

**How it showed.** By reading, in a review of [G24](bug-G24-a-rank-moves-every-ten-minutes.md), whose mend added a field to the rank map. An older backup of two ranks was refused, but only because its bytes happened not to decode.

**Cause.** The index has the rank map inside it, and a version of its own.

**Mend.** That version is 3.

**Test.** `the_version_of_the_index_follows_the_layout_of_the_rank_map` in `admin` ties the one to the other. It fails with the version put back to 2, and with two of a rank's kinds of service swapped.

**Cost.** None beyond G24's: an older backup needs the program that made it.
