# B480. A new file's last byte reads as zero

State: mended

**How it showed.** In `rankfs chaos --seed 4703 --seconds 120 --store rados --faults slow-store,pause-osd,limp-holder,kill-osd,cut-from-osd`, two reads on a writer's own node ended in a zero. The stored file was right.
It needs no fault: a file only has to be read on its node before its first commit, and again afterwards. It came with the mend of A361, and no build with it was handed out.

**Cause.** A file with a size and no version counts as imported without its contents, and is now shown one byte short. A new file looks like that while its first bytes are uncommitted. Of the client's two ways of adding those bytes to attributes, only one allowed for it.
So a look-up lowered the kernel's size by a byte, and the kernel zeroed that byte in its page.

**Mend.** Both ways go through `as_written` (`client/src/file/mod.rs`).

**Why it was missed.** The review of A361 tried only files that really lack their contents. Every suite passed with the flaw.

**Test.** In `a_new_file_keeps_its_last_byte_until_its_first_commit`, 30 of 160 reads were wrong without the mend.
