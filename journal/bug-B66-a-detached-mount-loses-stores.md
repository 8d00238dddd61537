# B66. A detached mount loses stores at a file's new end

State: mended

**How it showed.** With no fault, a job went on using a mapped file after `umount -l`, and another node added to the file. The job stored to the last bytes that `fstat` showed, and synced. The file never got them.

**Found by.** The mend's author, by reading.

**Cause.** The helper reaches a mount by its path, and a detached one has none. So the kernel kept its old size, and cut the write-back there.

**Mend.** When the helper fails, the notice of [B62](bug-B62-a-late-helper-loses-stores.md) raises the size.

**Test.** The case of B66, which lost its first store without the mend.

**Cost.** None.

**Review.** Someone who did not write it saw its case fail without it and pass with it. On a detached mount they ran random stores, writes and `fallocate` beside another node's. No byte was wrong in 85 growing files, where the older program spoilt 21 places in 42. Shrinking a file there was not tried.
