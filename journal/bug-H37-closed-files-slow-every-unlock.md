# H37. Files that were closed long ago slow every unlock

State: mended

**How it showed.** In a review of [H28](bug-H28-open-files-slow-the-mount.md), whose mend brought it. After other jobs had mapped and closed 100,000 files, a lock and its unlock took 15.8 ms, and 1.5 ms before.

**Cause.** An unlock passed every inode of which the kernel had ever had a page, until the kernel forgot it.

**Mend.** That set has only the files that are open for reading and writing (`mount/src/kernel/originals.rs`).

**Test.** The case `closed_files_slow_every_unlock`. It compares times, so it is run by hand. With the mend a turn took 2.0 ms, and 1.3 ms before.

**Cost.** A read into the cache takes one more lock. Not measured.

**Review.** Somebody else stored through a mapping under a lock on another file, and read on a second mount after each unlock. The mapping's descriptor was closed, and the file had been mapped before to read, or was opened and closed again meanwhile. Every unlock passed all stores on, also on mounts that cannot trace or cannot see their callers. Nothing was found. The times were not measured again.
