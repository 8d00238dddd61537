# F2150. `check` and `repair` miss a snapshot's lost block if its file has been deleted since

State: mended

**Found by** a model, and a little later by a tester (a model). The first was reading the code for [F1908](bug-F1908-a-repair-misses-a-half-purged-files-block.md). [F23](bug-F23-snapshot-keeps-what-was-just-deleted.md)'s mend brought it.

**How it showed.** A file was in one snapshot, and was deleted before a second, while it was still open or not yet purged. Its block was then lost. `check` and `repair` both found nothing, though the first snapshot could not be read.

**Cause.** Both passed over the blocks of a file with no links.
- The search of the snapshots reads the rows of all of them together. The second snapshot's counts thus hid the first one's chunks, for as long as both were kept.
- That search leaves out what the present has too. But the present's scan had passed over the same chunk, for as long as the file was open.

**Mend.** Every block that any chunk names is looked for. Damage in a dead chunk's block costs no file, and goes to the search that reads each snapshot by itself.
On a busy cluster many such blocks are simply freed during the scan. So `check` first reads those files' rows again, and keeps only the blocks that are still named (`admin/src/check.rs`).

**Cost.** One look for each block of a deleted file, and a second reading of the pieces that have such files. Not timed.

**Test.** The two cases of F2150, which fail without the mend.
