# C51. A record lock on a sealed file survives the `close` of a copied descriptor

State: mended

**How it showed.** A process locked a file of a sealed tree, and closed a copy of its descriptor. `F_GETLK` on another node still found the lock.

**Cause.** To save a trip, the kernel was asked not to tell of such a file's `close`.

**Mend.** It tells of them, as for any file. A tree's own mount leaves record locks to the kernel, and still hears of none.

**Test.** `a_record_lock_on_a_sealed_file_ends_with_the_close_of_a_copy`.

**Cost.** On an ordinary mount, one more trip out of the kernel for each `close` of a sealed file. Not measured.

**Review.** These held, as seen from another node: the `close` of another opening, a lock taken through a descriptor from before the seal, the `close` of such a descriptor, and a holder that was killed. A child's exit rightly left its parent's lock. Nothing was found.
