# C2252. Files that are exchanged in an overlay give ESTALE for good

State: mended

**Found by** a tester, which is a model, on real processes, as it tried the mends of [C1706](bug-C1706-a-file-renamed-twice-in-an-overlay-gives-estale.md). It is no regression: `52e42752` has it too.

**How it showed.** With no fault, a job swapped two files of a writable overlay by `RENAME_EXCHANGE`, while others called `stat` on both names. In 16 pairs of 16, after about four swaps, one file or both gave ESTALE, and still did once the others had gone (P86).
With nobody looking, 63 pairs were sound. So were 2,500 swaps beside lookers with the layers on a local disk.

**Cause,** by reading. As in C1706, a look-up that overlaps the rename finds the other file, so the kernel drops the entry that the overlay keeps. `rename` in `mount/src/ops/removals.rs` notes a departure only for a rename that leaves its name empty, so an exchange has none.

**Test.** `files_that_are_exchanged_in_an_overlay_stay_readable` is expected to fail.

**The rest has ended.** The kernel's overlay can no longer have its writable layer on a mount ([487](487-refusing-what-cannot-be-kept.md)). `cases/mounts/overlays.py` shows that refusal, and that `fuse-overlayfs` works.
