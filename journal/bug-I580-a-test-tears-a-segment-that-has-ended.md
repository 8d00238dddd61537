# I580. A test tears a segment that has ended

State: mended

**How it showed.** CI failed once in `a_torn_tail_is_cut`, on RADOS: "cannot use rank.0.journal.00000045.00000214 at offset 16373: its contents make no sense". The suite that it is part of had failed once before, and nobody had traced that.

**Cause.** The test's. It added part of a frame to the last segment that had any bytes. Its segments end at 16 KiB, and this kill fell between the frame that ends one and the first append to the next. No writer appends after such a frame, so the rank rightly called that damage.

**Mend.** The test tears the segment to which the next append would go, and first checks that the tear is there. Its load and its audits are unchanged.

**Tests.** `bytes_after_a_segments_end_are_damage` stages the old test's mistake without luck, and gets the same message. `a_segments_first_append_may_be_torn` stages the true tear at that moment, which no script had.
