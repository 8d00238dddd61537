# B25. A second write-back turns another node's append into zeros

State: mended

**How it showed.** A job had a header of 100 bytes mapped, and another node appended 50 and synced them. The job stored a byte, called `msync`, stored another and called `fstat`.
All 50 bytes became zeros.

**Cause.** The page, and its original ([B2](bug-B2-write-back-commits-whole-pages.md)), had all 150 bytes, while the kernel's size was still 100. At a write-back the kernel puts zeros over whatever lies
beyond its size. Once it had the new size it wrote the page back again, and those zeros passed for stores.

**Mend.** Where a write-back ends within a page, zeros after that point no longer count as stores (`mount/src/kernel/originals.rs`). That point also counts as padding, so the page is dropped
before the kernel gets a larger size ([B6](bug-B6-a-growing-log-reads-as-zeros.md)).

**Test.** The case of B25.

**Cost.** None beyond that of B6.
