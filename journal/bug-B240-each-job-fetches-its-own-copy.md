# B240. Each job fetches its own copy of a file, and one user's locks hold up all opens

State: mended

**How it showed.** Reading a file again went to the store, and so did each of a node's jobs. And while one user locked 520 files that another node had lengthened, another user's `open` waited 4 to 11 s.

**Cause.** Reads went round the page cache. And each lock renews all the files of its job, so that 520 at once were 270,000 renewals on the mount's one thread.

**Mend.** [A lease on pages](172-a-lease-on-pages.md). With that alone the `open` waited 18 to 26 s. Sharing one renewal of a file among all who asked before it began gave 12 s. Having grants that renew over 64 files take turns as well gave 0.01 s. The last was not tried by itself.

**Test.** `cases/mappings/page_cache.py`.

**Cost.** A user who takes such a lock waits behind others who do.
