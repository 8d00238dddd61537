# I1909. The race tester's control fails by chance

State: mended

**Found by.** A maintainer, in one of several runs of all tests on a busy machine.

**How it showed.** On a local disk, a `read` of 16 KiB beside a truncation got 1,568 zeros in the middle.

**Cause.** Linux clears the rest of the last page while a reader copies it. The judge had been made to refuse such zeros, and the control took every find for the tester's own fault.

**Mend.** The control allows that one kind. The judge is unchanged, so on rankfs they still fail a run. Nobody but its author has checked this change.

**Cost.** None.

**Test.** `nothing_is_found_on_a_local_disk`.
