# C2050. A seek finds a file's old end while the helper is late

State: mended

**Found by.** A maintainer (a model), who held the helper up to test the reasons in [400](400-the-timers-of-the-page-cache.md).

**How it showed.** Another node cut a file from 5,000 bytes to 100. After that had returned, `lseek` to the end gave 5,000 on a node whose helper was stopped. A write there would leave a hole.

**Cause.** The kernel is made to discard a smaller size, and gets it from the helper instead. After a second the mount answered all the same. A `stat` shows the answer and a short read waits, but a seek goes by the size that the kernel has kept.

**Mend.** After that second a seek waits as a short read does, and gives EIO if the kernel's size cannot be lowered (`guard_a_seek` in `mount/src/kernel/pages/size.rs`). On a mount that cannot tell a seek from a read, both do.

**Cost.** Such a seek lasts as long as the helper is late, up to 30 s. Any other is as before.

**Test.** `a_seek_finds_the_new_end_though_the_helper_is_late`, which fails without the mend.

**Review.** A tester (a model) still got the old end in 12 of 68 seeks when only a bind of the mount was left. There the helper's look-up was not late, but failed at once. It now has a way there ([B2001](bug-B2001-the-helper-cannot-reach-a-file-through-a-bind.md)), and a failure counts as lateness does. With both, 16 seeks of 16 were right. The second has no test of its own: on a detached mount, eight seeks were right without reaching it.
