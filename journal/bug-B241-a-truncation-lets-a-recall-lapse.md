# B241. A truncation beside another node's dirty pages takes a second or more

State: open

**How it showed.** It came with [the lease on pages](172-a-lease-on-pages.md). With no fault, the races `truncations`, `log-cut` and `anything` have calls of 1 to 3 s, where none of `truncations` took over 56 ms before. No byte was wrong.

**Cause.** By reading, two circles of waiting, each of which ends by a timer.
- The kernel sends no write-back during a truncation. So a node that is truncating cannot answer a recall, while its own truncation waits for the other node.
- After another node has shortened the file, a page's read waits for the helper's touch. That needs the file's lock, which a direct write holds while it waits for that page.

**Mend.** None. Ending either wait early would give old bytes or zeros in place of a delay.

**Test.** The races report their slow rounds.
