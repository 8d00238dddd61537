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

**A seek of just 2 s.** A tester, which is a model, saw 57 in 420 runs. If another node had changed both the size and the mode, the mount had the helper touch the file before it answered, and `lseek` holds the lock that the touch needs. A seek checks no permission, so it no longer waits for that. `a_seek_does_not_wait_for_its_own_lock` took 2.01 s before, and 0.03 s after.

**A truncation of just over 1 s** has been staged too, in the first form of [B1601](bug-B1601-a-read-hangs-beside-two-truncations.md)'s case. The touch for one truncation keeps the file's lock while it waits for a page that is being read, so the touch for the next cannot begin, and that recall lapses. It stays: the kernel takes the page's lock after the answer, and nothing else lowers the size.

**"The kernel may keep a file's old size", with ESTALE.** By reading, the helper's look-up gives that only for a file that has been purged, or that the kernel has forgotten. Nobody can read either, so it is no longer logged.

`a_truncation_does_not_wait_for_a_node_whose_own_waits_for_a_page` is expected to fail, and took 1.06 s.

**The truncation of 1.1 s is traced.** A log of both mounts' messages caught it twice in 236 rounds, and one was followed. A recall reached a node while its first page was still being read, so the file could have no stores yet, and the rule of 20 ms was switched off for that recall.
The page was then stored to, and the node's own truncation kept it from being written back. That truncation waited for the other node's, which waited for the recall. The rule now looks at the file for as long as the sweep lasts (`until_write_backs_hold_up_recall`).
It has no test but the race, since the page must arrive within the sweep's first 10 ms.
