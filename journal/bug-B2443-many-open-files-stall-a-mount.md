# B2443. Thousands of files that are open for reading and writing stall a mount

State: mended

**Found by.** A tester, a model, while it set up a trial of the keeper.

**How it showed.** One job made files with `O_RDWR`, read them and kept them open. It never mapped one. After ten minutes it had 8,241, the helper had 954 threads, the mount's main thread spun, and the machine's load was over 1,000. The machine was busy.

**Cause.** If the search for mappings fails or takes over a second, every such file is written back ([B1042](bug-B1042-a-daemons-stores-are-not-seen.md)), all at once, each on a thread of the helper's. Each waiting errand also looks at the helper and signals it every second, which costs more the more threads that has.

**Mend.** At most 32 such errands run for each rank (`mount/src/live/mappings/old_stores.rs`).

**Test.** `files_that_may_be_mapped_take_few_threads_and_hold_up_no_other_rank`, which fails without the mend.

**Cost.** While 32 files of one rank cannot be written back, stores to its others wait for the kernel's own 30 s.
