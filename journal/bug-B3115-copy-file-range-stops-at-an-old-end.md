# B3115. `copy_file_range` stops at an old end

State: partly mended

**Found by.** A tester (a model).

**How it showed.** A job had a file open, and another node rewrote it. `copy_file_range` then copied nothing, with no error, still after 5 s.

**Cause.** The kernel ends that call at its own size, and asks nothing. Once the lease on pages had gone, nothing raised that size.

**Mend.** After any recall, the mount looks at the size each second until a reader takes the lease again. Mappings, `splice` and `sendfile` gain too.
At first the mount took the lease itself after 30 quiet seconds. A tester (a model) showed that a silent node then held the next write up for 43 s, for a file that it only had open.

**Test.** `copy_file_range_learns_that_another_node_has_rewritten_its_source`, which failed before.

**Cost.** A query each second for a file that is open for reading and has changed elsewhere since it was last read.

**What is left.** For up to a second the call still ends early, unless an `fstat`, an `open` or a lock comes first. To end that, each commit that lengthens a file would have to wait for every node that has it open, which is what giving the lease up avoids. `copy_file_range_learns_of_a_rewrite_at_once` is expected to fail.
