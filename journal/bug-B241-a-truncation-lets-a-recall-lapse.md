# B241. A truncation beside another node's dirty pages takes a second or more

State: partly mended

**How it showed.** It came with [the lease on pages](172-a-lease-on-pages.md). With no fault, the races `truncations`, `log-cut` and `anything` have calls of 1 to 3 s, where none of `truncations` took over 56 ms before. No byte was wrong.

**Cause.** By reading, two circles of waiting, each of which ends by a timer.
- The kernel sends no write-back during a truncation. So a node that is truncating cannot answer a recall, while its own truncation waits for the other node.
- After another node has shortened the file, a page's read waits for the helper's touch. That needs the file's lock, which a direct write holds while it waits for that page.

**Mend.** The first wait ends after 20 ms, with what the lapse brought about anyway. The second is gone, since the lock is taken before the truncation ([200](200-a-truncation-locks-the-file-on-every-node.md)).

**Test.** The races report their slow rounds.

With the mend, the slowest calls of those three took 0.25 to 0.37 s, at a load of about 100.

**What is left.** In 680 later rounds of `truncations`, the slowest call took 1.14 s. Its cause is not known.
