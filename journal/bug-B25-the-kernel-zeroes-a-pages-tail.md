# B25. A mapped page's write-back turns another node's append into zeros

State: partly mended

**How it showed.** A job had a header of 100 bytes mapped, and another node appended 50 and synced them. The job stored a byte, called `msync`, stored another and called `fstat`.
All 50 bytes became zeros. So they did if the job stored once and then lengthened the file. A job that kept storing at the end of a growing log turned 6,982 of its 114,231 bytes into zeros.

**Cause.** The page, and its original ([B2](bug-B2-write-back-commits-whole-pages.md)), had all 150 bytes, while the kernel's size was still 100. At a write-back the kernel puts zeros over whatever lies
beyond its size. Once it had the new size it wrote the page back again, and those zeros passed for stores. It also cuts its pages each time that it takes a size, under no lock, so a thread that is late with an old size does the same.

**Mend.** Where a write-back ends within a page, and at the kernel's size before a truncation, zeros after that point no longer count as stores (`mount/src/kernel/originals.rs`). That point also counts as padding, so the page is dropped
before the kernel gets a larger size ([B6](bug-B6-a-growing-log-reads-as-zeros.md)).

A file that has pages gets one new size at a time, by a call of the helper's whose end the mount hears of (`SizeTurn` in `mount/src/kernel/sizes.rs`). Meanwhile no zero beyond the old size, in its page, counts as a store.

**What is left.** A page that is read and stored to in the moment while the kernel takes a size with no turn: that of a truncation, of an `open` with `O_CREAT` that finds a file only then, or of a helper that has taken over a second.
That has not been staged, so it has no case.

**Test.** The cases of B25. `stores_at_the_end_of_a_growing_log` had no wrong byte in four runs.

**Cost.** That of B6. On a file that has cached pages, a `chmod` or the like holds the next `stat` or `write` back for a millisecond or two. Not measured.

**Tried and failed.** With only the first rule, the growing log still had 1,219 and 3,139 zeros. With the turns too, but not the last rule, it had from 123 to 1,771.
