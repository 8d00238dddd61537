# A1328. A purge takes a file that is held only by `O_PATH` or a bind mount

State: mended

**Found by.** It was known, and only documented.

**How it showed.** A file that nobody has opened for the purge's whole age is removed although a container has it bound. The bind then gives ESTALE.

**Cause.** The kernel tells the mount of neither. It keeps any file that has a name, so that it still has the inode proves nothing.

**Mend.** An expiry's census now goes to the mount, as a purge's does. That has the kernel drop the candidates' unused entries, and claims those that stay (`mount/src/unopened.rs`). [410](410-files-that-are-used-without-being-open.md) has the options, and what an older kernel does.

**Cost.** There too.

**Test.** The cases of A1328 in `cases/unopened_files.py`, which fail without the mend. One first failed by sparing too much, on a busy machine. A slow search is the guess: that now ends before the client's own limit does.
