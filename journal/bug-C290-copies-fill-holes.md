# C290. Copies fill a file's holes, and the store

State: mended

**How it showed.** `cp` of 4 bytes after a hole of 256 MiB stored 257 MiB, `tar -S` archived the zeros, and `du` showed 1 TiB for a file of two bytes.

**Found by.** Reviews with everyday tools, on real processes.

**Cause.** `st_blocks` followed the size, and `lseek` was left to the kernel, which calls the whole file data.

**Mend.** The rank counts holes, and the client seeks by the extents. See [journal 191](191-counting-holes.md).

**Test.** The cases of C290, in `cases/contents/holes.py`, and the simulator's reference.
