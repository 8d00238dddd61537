# B2003. An append from the file's own mapping hangs

State: mended

**Found by.** A tester (a model), at `52e42752`. `938540b6` has it too.

**How it showed.** With no fault, on one node. A job mapped a file and appended those bytes to it, by `RWF_APPEND` or after `F_SETFL`. The call never returned.

**Cause.** To learn whether [more of an append will come](bug-B41-a-short-append-is-held-back.md), the mount read the caller's next byte. That page had yet to be filled, and its fill waited for the write.

**Mend.** It does not look at an address in one of its own files, and goes by that file's size (`mount/src/process/transfers.rs`). At first it took every such address to be good ([B2006](bug-B2006-a-short-append-from-a-mapping-is-seen-late.md)).
The mount's other looks at a write's memory read only what the kernel has just read itself. They could wait only if that page were dropped in between. A look at a path can reach into the next page, and so wait for the rank of the file that is mapped there. Neither was staged.

**Cost.** A read of `/proc/PID/maps` for each part of an append but its last. A tester (a model) measured that with a debug build on a busy machine. An append of 1 MiB went from 8 to 17 ms in a process with 3,000 mappings, and from 9 to 75 ms with 30,000. A `writev` of 600 buffers went from 8 ms to between 157 and 284 there.

**Test.** `an_append_from_the_files_own_mapping_ends`.
