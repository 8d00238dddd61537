# B25. A mapped page's write-back turns another node's append into zeros

State: mended

**How it showed.** A job had a header of 100 bytes mapped, and another node appended 50 and synced them. The job stored a byte, called `msync`, stored another and called `fstat`.
All 50 bytes became zeros. So they did if the job stored once and then lengthened the file. A job that kept storing at the end of a growing log turned 6,982 of its 114,231 bytes into zeros.

**Cause.** The page, and its original ([B2](bug-B2-write-back-commits-whole-pages.md)), had all 150 bytes, while the kernel's size was still 100. At a write-back the kernel puts zeros over whatever lies
beyond its size. Once it had the new size it wrote the page back again, and those zeros passed for stores. It also cuts its pages each time that it takes a size, under no lock, so a thread that is late with an old size does the same.

**Mend.** Where a write-back ends within a page, and at the kernel's size before a truncation, zeros after that point no longer count as stores (`mount/src/kernel/originals.rs`). That point also counts as padding, so the page is dropped
before the kernel gets a larger size ([B6](bug-B6-a-growing-log-reads-as-zeros.md)).

A file that has pages gets one new size at a time, by a call of the helper's whose end the mount hears of (`SizeTurn` in `mount/src/kernel/sizes.rs`). Meanwhile no zero beyond the old size, in its page, counts as a store.

A truncation can have no turn. If that page is read before the truncating thread has finished its call, zeros beyond the old size do not count there either (`note_zeroing_by_truncation`). The thread has the file's lock
throughout, so the helper finds that out by taking the lock, even where the mount cannot see the thread. A look-up by the helper counts as its turn for as long as it goes on, and an `open` with `O_CREAT` that finds a file
with pages takes a turn.

**What is left.** After a truncation by a thread that the mount cannot see, only the helper can tell when that has ended. The mount waits up to 30 s for the helper to run, and then a second for it to get the file's lock. After that it must guess,
and keeps the other node's bytes: zeros that are stored over those are lost. The wait needs a bound, since the reader may hold a lock that the helper needs. `zeros_are_lost_after_an_unseen_truncation_if_the_helper_is_held` stages that, and is
expected to fail. And a call of the helper's that stops for over a second between taking a size and cutting the pages can still spoil the last page.

**Test.** The cases of B25. `stores_at_the_end_of_a_growing_log` had no wrong byte in four runs. The unseen truncation spoilt 3 of 15 files before the helper took the lock, and none after.
No case reaches the rules for `O_CREAT` and for a late look-up: each needs a thread to stop between two steps of the kernel.

**Cost.** That of B6. On a file that has cached pages, a `chmod` or the like holds the next `stat` or `write` back for a millisecond or two, for two ticks if its caller goes on computing, and for up to a second if that gets no processor. The first read of a page that a truncation has
lengthened, and that another node has written to since, takes a trip to the helper, or a second if the truncation waits for it, or up to 30 s if the truncation was unseen and the helper is held up. Not measured.

**Tried and failed.** With only the first rule, the growing log still had 1,219 and 3,139 zeros. With the turns too, but not the last rule, it had from 123 to 1,771.

**Review.** Someone who did not write it staged the race with a truncation, by starving its thread. That spoilt 9 of 15 files, and none of 15 once they had mended it. They also lost stored zeros, which is
[B34](bug-B34-zeros-are-lost-at-an-earlier-size.md). Nothing else differed or hung in 10,413 operations of fsx with mappings, most of them beside `stat`, `chmod`, `link` and `rename`, in 1,189 turns of two mounts under a lock,
in 343 stores of zero at the end of a growing log, or in 643 changes of size on one node.

Another found that a late helper loses stores ([B62](bug-B62-a-late-helper-loses-stores.md)). Nothing differed in 13,512 operations of fsx beside `stat`, `chmod` and `open`, half of them on a mount that cannot see its callers, or in
SQLite with `mmap` and three kinds of journal. They then wrote the rules that need the helper's lock.

A third attacked those, and found [B64](bug-B64-a-busy-job-seems-to-be-truncating.md). They saw the unseen case pass before that mend, so what is left of it is new. They kept the trade: the old guess could spoil another node's synced bytes
whenever the truncating thread was slow, and the new one also needs zeros that are stored over such bytes, and a second's delay. They only read the rules for `O_CREAT` and for a late look-up, which still have no test.

**With the lease on pages.** No page has a byte beyond the kernel's size any more, and a truncation is answered after a notice has raised that ([172](172-a-lease-on-pages.md)). So the kernel has nothing to zero, and the rules above are gone. The case with a helper that is held for 40 s passes.
