# B3110. An append is torn when the mount lacks descriptors

State: mended

**Found by.** A tester (a model), on one node at its limits.

**How it showed.** The mount was out of descriptors for 0.2 ms at a time. 40% of appends of 30,000 bytes by one `writev` were cut by another node's lines.

**Cause.** A failed look at the call counted as "no more parts". A failed read of the caller's memory counted as "no such call".

**Mend.** Each look in `callers/src/transfers.rs` passes a shortage on, and the two that decide are repeated until they have an answer.
Repeating only the look for more parts was not enough: 2 appends of 20 were still torn. If a call's first part was unseen and its second was seen, the second counted as the first.

**Test.** `long_appends_stay_whole_while_the_mount_runs_out_of_descriptors`. On 0.3.0, 12 of 20 were torn.

**Cost.** A write that may be an append waits while the mount has no descriptor.
