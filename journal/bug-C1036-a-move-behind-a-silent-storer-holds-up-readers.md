# C1036. A move that waits for a silent storer holds up the readers of its other files

State: mended

**How it showed.** It came with [341](341-no-change-goes-past-a-silent-storer.md). While a `pin` waited 45 s for one file, no node could read the tree's other files that had been leased lately.

**Found by.** A tester of the mend, a model that wrote none of it.

**Cause.** A change of several files kept all of them free of leases until its last recall had ended.

**Mend.** Once a storer is overdue, the change waits for that alone, and recalls the others afterwards.

**Test.** `a_move_that_waits_for_a_silent_storer_holds_up_no_reader_of_other_files`, which fails without the mend. Its limit must be under 45 s, so it is run by hand.

**Cost.** Those readers still wait about 3 s.
