# B74. An append through the cache hangs where it crosses the end of a page

State: mended

**How it showed.** It came with the mend of [B87](bug-B87-a-program-with-a-ring-tears-its-appends.md). On a mount in a container, a program set `O_APPEND` on an open log, and appended 200 bytes at 4,000. The call never returned. Nor did an append of 3 MiB by `RWF_APPEND`.

**Found by.** A case of B5, on real processes.

**Cause.** The kernel keeps a page locked that a write fills only in part. The mount allowed for a write that ends within a page, but not for one that begins within it and goes to its end, and waited to drop that page.

**Mend.** Such a page too is dropped only after the answer (`drop_appended_pages` in `mount/src/kernel/pages.rs`).

**Test.** The case of B74, which hung without the mend.

**Cost.** None.

**Review.** Its case hangs just before the mend, and passed nine times with it. In 228 files, 1,824 cached appends of 1 byte to 1 MiB began and ended at and beside the ends of pages, with the page cached or not and the caller seen or not. None hung, and every file was right.
