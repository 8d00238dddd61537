# B2420. A lease on the size stays at the old rank if the file moves as its pages are released

State: mended

**How it showed.** In the simulator, when other work shifted the timing of `a_lease_on_the_size_follows_its_file_to_another_rank`. A node went on by a size that another had since cut. It was not seen on real processes.

**Cause.** A move's recall crossed the node's release of the pages. The rank then said that the size was leased no more, but the node was answering the recall, and heeded that news only while it kept the size alone. It ended by keeping a lease that no rank knew of.

**Mend.** A rank repeats that news to a session that keeps a size which it has not leased (`rank/src/coherence/pages.rs`).

**Test.** `page_leases::a_lease_on_the_size_follows_a_file_that_moves_as_its_pages_are_released`.
