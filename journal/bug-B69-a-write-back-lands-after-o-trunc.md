# B69. A write-back lands after an `open` has emptied its file

State: mended

**How it showed.** With no fault, a job stored through a mapping, opened the file with `O_TRUNC`, wrote three bytes and synced. Another process on its node only read the file. In 67 of 800 tries the file had its old length and stores again, for good.

**Found by.** A tester of clients, on real processes.

**Cause.** For `ftruncate` the kernel stops write-backs first. For `O_TRUNC` it does not, and drops the pages only after the answer. A write-back that something else had begun was committed after the truncation.

**Mend.** Write-backs wait while such an `open` is under way. If it succeeds, the mount has the kernel drop the file's pages before it answers, and throws away what is written back of them meanwhile
(`discard_stores` in `mount/src/kernel/originals.rs`). If it fails, they are committed. Before Linux 6.16 a drop does not wait for every write-back, so there the race is only narrower.

**Test.** The cases of B69. Without the mend 46 of 200 files had their old bytes back. The case with a refused `open` only guards the mend, and passed before it. The tester's own script now had none in 821.

**Cost.** Such an `open` takes a trip to the mount for each dirty page. Not measured.

**Review.** Someone who did not write it saw the first case fail without it and both pass with it. Random truncations and stores under a lock were right, and so was a killed `open` at a paused rank. But the mend as first written also threw away a new store that was made and synced while the pages were being dropped: in 33 of 40 files with 32 MiB of dirty pages, and in none of 120 tries before it.
