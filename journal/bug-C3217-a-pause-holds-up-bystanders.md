# C3217. A pause for a move holds up the whole node

State: mended

**Found by.** A tester, which is a model, in an attack on the mends of [C3200](bug-C3200-dot-dot-leads-to-the-old-parent-on-a-busy-node.md).

**How it showed.** It came with that mend. A removal was stuck in a moved directory's old parent. 48 of 80 jobs at another rank then waited, for up to 29 s.

**Cause.** A pause held every walk through that parent and the one above, and went on for as long as new threads came to be held.

**Mend.** It holds only calls that may change something, and only renames between directories. It goes on only while changes keep getting the lock, and for 3 s at most. After one in vain there is none for 2 s.

**Test.** `a_move_beside_a_stuck_change_holds_up_no_other_job_for_long` fails with the first mend.

**Cost.** While a job needs a move that a stuck change prevents, other changes that pass through the old parent wait up to 0.5 s in every 2.5.
