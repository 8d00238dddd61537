# C12. A free byte cannot be locked if over 1,024 ranges end just before it

State: mended

**How it showed.** With 1,100 shared locks that began at different places and ended at one, a lock on the next byte gave ENOLCK.

**Cause.** Locks were indexed by their first byte, so the search stepped over each of them, up to its bound.

**Mend.** Shared record locks are indexed by their last byte too. The search turns to that index as soon as it meets a lock that ends too early.

**Test.** `a_free_byte_can_be_locked_however_many_ranges_end_just_before_it`, and the case `free_range_cannot_be_locked`.

**Cost.** A shared lock on more than one byte of a file is three rows, and was two. That is a change of the stored format.
