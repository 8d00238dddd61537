# B80. A synced store is thrown away if its job lengthened a file that an `open` was emptying

State: mended

**How it showed.** As in [B76](bug-B76-new-stores-are-thrown-away.md), but the job gave the empty file its former size by `ftruncate`, `fallocate` or a write at the end. Its store, `msync` and `fsync` succeeded, and the file had zeros.

**Found by.** A tester of the mends, on real processes. The mend's author added the write.

**Cause.** The kernel still had its old size, so the lengthening dropped no page. The store went to one from before the truncation, and the mend of [B69](bug-B69-a-write-back-lands-after-o-trunc.md) throws those away.

**Mend.** `fallocate`, and a write round the cache that is not at the file's start, wait until the old pages have gone (`outwait_emptying` in `mount/src/kernel/originals.rs`). A truncation cannot wait, since it holds their write-backs up.
Its answer tells the kernel that the file is empty, which cuts them off, as that `open` is about to do anyway. The job then meets [B82](bug-B82-the-kernel-empties-a-file-late.md), as it did before B69 was mended, and nearly always gets SIGBUS in place of a silent loss.

**Test.** The cases of B80. Without the mend 18 of 18 stores were lost. With it none of 180 was: 179 got SIGBUS. They are run by hand, since B82 can fail them.

**Cost.** Those calls wait for that `open`. Before B69 was mended the `open` was over sooner, so more such jobs got through: all 6 that wrote at the end did.

**Review.** On real processes, no store was lost in 430 tries, with files of 64 KiB to 32 MiB, new mappings and appends. Four openers that truncated beside writes, `fallocate`, `ftruncate` and stores did not hang, though a call waited up to 2 s, against 1.1 s before B69 was mended.
SIGBUS is commoner than it was then: these cases got it in 72 of 72 tries, against 35 of 72 with 4 stores lost. It also comes if the job stores only after the `open` has returned (36 of 36, against 28), but not if it maps the file again.
