# B2007. A long append is slow in a process with thousands of mappings

State: open. It came too late for an attempt

**Found by.** A tester (a model). The mend of [B2003](bug-B2003-an-append-from-the-files-own-mapping-hangs.md) brought it, and has its figures.

**How it shows.** An append that the kernel cuts into parts takes twice as long with 3,000 mappings, and 8 to 35 times as long with 30,000. Nothing is wrong.

**Cause.** The mount reads all of `/proc/PID/maps` for each part but the last.

**Mend.** None. It could read that once for a call, or ask for one address by `PROCMAP_QUERY` from Linux 6.11 on.

**Test.** `a_long_append_is_no_slower_in_a_process_with_many_mappings` is expected to fail, and is run by hand.
