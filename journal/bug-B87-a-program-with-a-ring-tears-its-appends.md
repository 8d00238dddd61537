# B87. A program that merely has a ring tears its plain appends

State: mended

**How it showed.** Two nodes each appended 300 records of 3,000 bytes by plain calls, with `RWF_APPEND` or after `fcntl` had set `O_APPEND`. If the programs had an aio or io_uring ring, over half the records were torn in the stored file.
Such a program also read its own record where another node's had come first.

**Found by.** A tester of the clients, on real processes.

**Cause.** The mend of [B11](bug-B11-append-set-by-fcntl.md) sends openings round the cache, but not those of a program with a ring. The cache cuts a write where a page ends, and keeps it at the kernel's guess of the end. Only parts that came round the cache were joined.

**Mend.** Parts are joined either way, and the pages of a cached append are dropped (`mount/src/ops/writes.rs`).

**What is left.** The kernel may hold a last, partly written page until the answer, so that one is dropped just after it. A read in between can get the program's own bytes in the wrong place. The stored file is right, since the mend of [B89](bug-B89-a-cached-append-is-written-twice.md).

**Test.** The cases of B87, in `cases/contents/appends.py`. Three fail without the mend. The fourth shows what is left, and is expected to fail.

**Cost.** For such appends, a read of `/proc` and a drop of pages. Not measured.

**Review.** Someone who did not write it saw three cases fail without it and pass with it. Threads on two nodes made 900 cached appends of 9 bytes to 1 MiB, in up to 700 buffers, and all were whole, against 620 before. But beside a neighbour that stored to the same page and another that called `stat`, a cached append was also written over another node's: 16 of 4,000 records were lost, and 27 before the mend. That is B89. This mend also brought a hang, [B74](bug-B74-a-cached-append-hangs.md).

**With the lease on pages.** An append through the cache lies beyond the kernel's size until it has been swept, and the size is raised only under the file's lock ([172](172-a-lease-on-pages.md)). So the case within one page passes: 0 of 200 reads were wrong. A helper that is a second late is gone on without, which reopens the moment between the kernel's copy and its request.
