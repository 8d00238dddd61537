# B1021. io_uring's overwrite gives EAGAIN on one node, beside a `stat`

State: mended

**How it showed.** About one write in a thousand failed, with one mount and one writer.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`. Its script is `contents/io-uring-overwrite-is-refused-beside-a-stat.py`.

**Cause.** A `stat` that was answered late widened the sizes that the kernel might have. So the rewrite of the last block could have been an append, and it met bytes, which were its own.

**Mend.** The client knows how far its own writes have reached, for as long as no version since can have been shorter (`kept_length`). The kernel's end is never before that.

**Test.** `a_length_is_kept_until_the_file_may_have_been_shorter` tests the rule. The race itself is `a_rings_overwrite_is_not_refused_beside_stats`, which is run by hand.

**Cost.** None.
