# C24. A process's own ranges give it ENOLCK

State: mended

**How it showed.** A process with 1,100 locked records could neither test nor lock the whole file.

**Cause.** The rank bounds the work of one request, and the client sent one.

**Mend.** The client tests and takes such a lock in parts. If one is refused, it puts back what the owner had. Exclusive ranges become shared last, since that cannot be undone.

**Test.** `a_process_can_lock_over_any_number_of_its_own_ranges`, and the case `own_ranges_are_in_the_way`.

**Cost.** Others can see a part of such a lock for a moment, though it is then refused.
