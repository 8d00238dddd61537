# H28. One user's open files slow the whole mount

State: mended

**How it showed.** In the case of [H4](bug-H4-many-open-files-cut-a-mount-off.md), with some 100,000 files open, over a quarter of the mount's processor time went on one task. A lock and its unlock took 60 ms beside 100,000 descriptors, and 2.3 ms without.

**Cause.** The search for asynchronous readers passed all the mount's openings every second. So did each lock and each unlock, and each removal passed all that could write.

**Mend.** The mount also keeps its openings by group (`mount/src/ops/open_files.rs`), and knows of which writable ones the kernel has pages. The search looks at each opening thread once, and an unlock only at the files with pages.
A grant looks at each file that its own user or root has open, since it must renew those.

**Test.** The case `anothers_open_files_slow_every_lock`. It compares times, so it is run by hand. On a busy machine a turn took 6.5 ms without the descriptors, and 2.5 ms beside them.

**Cost.** Up to four entries in a tree for each opening. Not measured.

**Review.** Each group was compared with the search that it replaces, and none leaves an opening out. The case passed. But an unlock now passed closed files too: see [H37](bug-H37-closed-files-slow-every-unlock.md).
