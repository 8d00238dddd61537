# C61. A directory that was opened with `O_PATH` during its rename seems to have gone

State: mended

**How it showed.** It came with the mend of [C6](bug-C6-getcwd-fails-after-own-rename.md). One process renamed a directory to and fro, and another opened it with
`O_PATH`. For 62 of 527 descriptors, `fstat` or a `stat` of a name inside gave ESTALE or ENOENT.

**Cause.** A look-up that overlaps the rename is given the directory, and the thread's next request for it is failed instead. Such an `open` makes no next request, so the
error went to a later call.

**Mend.** The mount notes in which call the thread waits, and fails only a request of that same call (`mount/src/kernel/lookups.rs`).

**Test.** The case of C61.

**Cost.** Two more looks at `/proc` when a look-up overlaps such a rename. Not measured.

**Review.** Somebody else read the mend, and saw its case pass after that of [C15](bug-C15-rename-sees-an-old-ancestor.md).
