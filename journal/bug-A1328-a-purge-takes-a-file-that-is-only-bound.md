# A1328. A purge takes a file that is held only by `O_PATH` or a bind mount

State: closed: the rest is no wrong answer

**Found by.** It was known, and only documented.

**How it showed.** A file that nobody has opened for the purge's whole age is removed although a container has it bound. The bind then gives ESTALE.

**Cause.** The kernel tells the mount of neither. It keeps any file that has a name, so that it still has the inode proves nothing.

**Mend.** An expiry's census now goes to the mount, as a purge's does. That has the kernel drop the candidates' unused entries, and claims those that stay (`mount/src/unopened.rs`). [410](410-files-that-are-used-without-being-open.md) has the options.

**A second mend.** Before Linux 6.18 the mount went by `/proc` alone, which does not show a descriptor in a socket, or a bind in a namespace with no process. Now that search can only spare a file. The names of all others are dropped, and whatever the kernel keeps even then is spared too.

**Cost.** See 410. On an older kernel there is also a notice for each cached candidate, which takes its directory's lock. An unseen holder keeps its file, but `/proc` shows its path as deleted.

**Test.** The cases of A1328 in `cases/names/unopened_files.py`, which fail without the mends. One first failed by sparing too much, on a busy machine. A slow search is the guess: that now ends before the client's own limit does.
The cases of A650 and C1341 had used this bug to stage a holder that a purge does not know of. They now take hold after their node has answered, while a silent node keeps the command waiting, and try again if a slow node has spared the file.

**What is left,** after an attempt, and before Linux 6.18 only: a file that has something mounted *on* it, in a namespace with no process. Dropping its name detaches that mount, as `rm` does on a local disk, and the file then goes. Nobody was using its contents, which were covered. `a_purge_spares_a_mount_point_that_no_process_shows_on_an_older_kernel` is expected to fail.

**Tried and failed.** [Sparing all that the kernel has](bug-A1328-spare-all-that-is-cached.patch) makes that case pass. But one `stat` then kept a file from every purge for the minute that the cases wait. And a second import failed, since it may not replace a file that is in use. So on Debian 12 neither would do its job on a tree that anybody had listed.
A remount makes the kernel drop all unused entries. It was not built: it syncs the whole mount while it holds the superblock's lock, for as long as any rank is down.

**Closed** in [489](489-checking-the-proofs-about-names.md), with the evidence.
