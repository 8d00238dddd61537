# I540. A step that a rank refused to carry counted as carried

State: mended

**How it showed.** By reading the judge's new excuse, which goes by the client's own word that a step was carried. The client said so of every change that had *tried* to carry, also if its rank had refused and the change had then gone by itself.
So had that change not waited, the judge would have excused it.

The client also never brought those early replies to that rank again. All that alter files were safe by then, so we know of no loss. But an error or a compaction could be missing from the run that the rank later carried.

**Mend.** A change that has waited has carried nothing.

**Test.** `what_a_rank_has_refused_to_carry_is_brought_again_so_that_its_steps_have_no_gap`, in the client's `order.rs`.
