# I14. Chaos blames rankfs for an eviction that its client could not hear of sooner

State: mended

**How it showed.** In seed 156106 of [journal 156](156-an-outside-check-after-the-second-mends.md), 19 calls failed with EIO that "no fault explains". Their client was evicted by hand at 47.6 s, and cut off from 49.0 s until 69.4 s. It heard at 69.6 s, and the last of those calls failed within a second.

**Cause.** The judge gave a client a fixed time after such an order to hear of it, though a later fault kept it from hearing.

**Mend.** That time now begins when the client is back, if faults kept it cut off with no break since before the order had returned. After any break the judge is as it was.

**Test.** `an_ordered_eviction_explains_late_errors_only_of_a_client_that_stayed_cut_off`. The saved record of that run now has no such finding, and that of seed 156102 still has its 30 ([B60](bug-B60-a-full-store-fails-reads-with-eio.md)).

**Cost.** None.

**Review.** By reading only. A break between two faults does end the excuse. If a client hears of the order just before the second fault begins, its errors are excused until that ends too, which is wider than it need be.
The same change lets a fault excuse a bystander if it begins before the 250 ms are used up without the store's stalls. That agrees with how the wait is judged, and changes nothing on a store that does not stall.

**Review.** With the mend taken out, its test fails with `NoErrors`.
