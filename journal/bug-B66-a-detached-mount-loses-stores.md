# B66. A detached mount loses stores at a file's new end

State: mended

**How it showed.** With no fault, a job went on using a mapped file after `umount -l`, and another node added to the file. The job stored to the last bytes that `fstat` showed, and synced. The file never got them.

**Found by.** The mend's author, by reading.

**Cause.** The helper reaches a mount by its path, and a detached one has none. So the kernel kept its old size, and cut the write-back there.

**Mend.** When the helper fails, the notice of [B62](bug-B62-a-late-helper-loses-stores.md) raises the size.

**Test.** The case of B66, which lost its first store without the mend.

**Cost.** None.
