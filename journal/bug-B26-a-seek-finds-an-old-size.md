# B26. A seek to the end finds an old size

State: mended

**How it showed.** One node resized a file, and then a program on another sought its end while others there called `fstat`. Of 2,486 seeks, 12 found the size from before. [Journal 67](67-the-size-that-the-kernel-keeps.md) had admitted it.

**Cause.** The kernel asks for the size, but discards the answer if it takes an older one in meanwhile, and then seeks by that.

**Mend.** Unless the kernel surely has the size, the mount has it discard all older answers, and the helper looks the file up, before such a request is answered (`show_size` in `mount/src/kernel/sizes.rs`).
That also covers the size which the answer to a `link` can leave behind. The wait for the helper ends after a second, since the caller may hold a lock that it needs.

**Test.** The case of B26, which needs that second to be enough, and so is run by hand.

**Cost.** A trip to the helper for the first such seek after another client has changed the size. On an overloaded machine the case made 430 seeks in 10 s, against 2,486 by a more optimised build from before.

**Review.** Someone who did not write it found that the look-up was left out when a file came back to an earlier size, which is [B34](bug-B34-zeros-are-lost-at-an-earlier-size.md). They staged that with stores, not with a seek.
