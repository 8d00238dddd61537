# A102. `sync` can miss stores through a mapping, on root's mount too

State: mended

**How it showed.** By reading Linux's source.

**Cause.** `syncfs` waits until the kernel has sent a FUSE mount its dirty pages, and then sends SYNCFS. `sync` only wakes the thread that sends them, since FUSE has `SB_I_NO_DATA_INTEGRITY`. So its SYNCFS can come first, and the mount knew nothing of the pages that had yet to come.

**Mend.** At SYNCFS the mount has every file that may have stores written back, and then syncs (`write_all_back` in `mount/src/kernel/originals.rs`).

**Test.** The case `sync_that_comes_before_the_dirty_pages_misses_them` stops the mount, lets a `syncfs` send its request, and only then stores to a page. So the request comes before the page, as it can for `sync`. With `write_all_back` taken out, the store was lost.
`sync_of_the_machine_misses_mapped_stores` calls `sync` itself. It must run alone, and can pass without the mend.

**Cost.** A call of the helper for each file that is mapped for writing, at each sync of the whole mount. Not measured.

**Review.** From reading only, and the case was not run. Nothing was found.
