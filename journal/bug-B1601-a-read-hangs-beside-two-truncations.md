# B1601. A read hangs for minutes beside two truncations

State: mended

**How it showed.** Amid two takeovers and other clients' truncations, two reads of one file took 79 s, and the first gave EINTR. `rankfs status` said healthy.

**Found by.** `rankfs chaos --store rados --seed 770012` at `938540b6`, once. A tester, which is a model, named the likely cause, and could not stage it by pauses.

**Cause.** The read has its page locked. A call that sets the first truncation's size has the file locked, and waits for that page. So the second truncation's recall lapses, and the read then waits for a size that the kernel cannot take.
The mount counted any unfinished call that sets the size as help on its way, and so made 15,000 looks for each of the kernel's two tries. Its one look-up to lower the size was never repeated, and its own looks could spoil that.

**Mend.** Only a call that sets a size which is small enough counts. The look-up is repeated, and the looks leave it room (`shrink_below` in `mount/src/kernel/pages/size.rs`). Giving up is logged. The EINTR is [B380](bug-B380-a-read-that-waits-in-vain-shows-zeros.md), and `status` still hears nothing of the seconds before it.

**Cost.** None beyond such a read.

**Test.** `a_read_does_not_wait_for_a_truncation_that_waits_for_it` keeps the read waiting by taking the store away. It took 138 s before, and 12 s after, on a busy machine.
Its first form had the other node make both truncations, and passed without the mend: a touch lets a look-up lower the size, where the node's own truncation sets `FUSE_I_SIZE_UNSTABLE`. The sighting was probably of that first form with every look-up spoilt, which has not been staged.
