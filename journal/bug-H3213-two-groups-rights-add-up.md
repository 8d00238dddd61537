# H3213. Two groups' rights add up to changing a directory

State: mended

**Found by.** A tester, which is a model, on real processes.

**How it showed.** A list gave one of a user's groups `r-x`, and another `rw-`. With `-o noacl` its `mkdir` succeeded. Through the C library so did its removals.

**Cause.** The rank checked the right to search and the right to write in turn. Linux wants one entry with both.

**Mend.** From level 3 on it checks both at once. Until then a replay must have the outcome that its early reply had.

**Test.** `two_groups_rights_do_not_add_up_to_changing_a_directory` fails on `425f5d2b`.

**Cost.** None.
