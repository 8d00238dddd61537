# A1328. A purge takes a file that is held only by `O_PATH` or a bind mount

State: mended, but for an unseen mount point before Linux 6.18

**Found by.** It was known, and only documented.

**How it showed.** A file that nobody has opened for the purge's whole age is removed although a container has it bound. The bind then gives ESTALE.

**Cause.** The kernel tells the mount of neither. It keeps any file that has a name, so that it still has the inode proves nothing.

**Mend.** An expiry's census now goes to the mount, as a purge's does. That has the kernel drop the candidates' unused entries, and claims those that stay (`mount/src/unopened.rs`). [410](410-files-that-are-used-without-being-open.md) has the options.

**A second mend.** Before Linux 6.18 the mount went by `/proc` alone, which does not show a descriptor in a socket, or a bind in a namespace with no process. Now that search can only spare a file. The names of all others are dropped, and whatever the kernel keeps even then is spared too.

**Cost.** See 410. On an older kernel there is also a notice for each cached candidate, which takes its directory's lock. An unseen holder keeps its file, but `/proc` shows its path as deleted.

**Test.** The cases of A1328 in `cases/unopened_files.py`, which fail without the mends. One first failed by sparing too much, on a busy machine. A slow search is the guess: that now ends before the client's own limit does.
The cases of A650 and C1341 had used this bug to stage a holder that a purge does not know of. They now take hold after their node has answered, while a silent node keeps the command waiting.
