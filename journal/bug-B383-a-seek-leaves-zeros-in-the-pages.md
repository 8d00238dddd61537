# B383. A seek to the end leaves zeros in the pages

State: mended

**How it showed.** It came with [the lease on pages](172-a-lease-on-pages.md). In the test of [B380](bug-B380-a-read-that-waits-in-vain-shows-zeros.md), half of the readers sought to the end first, as `tail` does. 51 of 6,654 reads had zeros, which stayed in the cache until the next change.

**Cause.** `lseek` holds the file's lock, so a look-up lowers the size in place of a touch. The kernel then waits for the last page's lock, and puts zeros beyond that size. By then the file may have grown again, and the page have been filled with the new bytes.

**Mend.** Nothing raises the size until that look-up has ended. No other answer may lower the size meanwhile, since the mount would not learn when its cut is over. Discarding those can discard the look-up's too, so it is repeated.
The mount also took the kernel's size for the smallest that had been offered, and now goes by the one that it has seen.

**Tried and failed.** Only waiting for the look-up: 2 of 7,555 reads had zeros, and 58 of 6,094 on a busier machine.

**What is left.** By reading: the wait ends after a second, and this node's own lengthening truncation does not wait.

**Test.** Its case in `cases/mappings/cached_reads.py` had 6 of 2,021 without the mend. The test above had 0 of 3,149 with it.

**Since [200](200-a-truncation-locks-the-file-on-every-node.md)** the size is lowered before a seek can learn of the truncation, so a look-up is needed only on a node that has missed the recall.

`only_the_helpers_look_up_may_lower_the_size_of_a_file_that_is_being_read` tests the rule in CI. The race stays by hand, since Linux itself can show zeros in it.

Its rest could not be staged ([479](479-checking-the-proofs-about-pages.md)).
