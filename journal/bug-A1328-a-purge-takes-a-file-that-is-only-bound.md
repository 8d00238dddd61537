# A1328. A purge takes a file that is held only by `O_PATH` or a bind mount

State: partly mended

**Found by.** It was known, and only documented.

**How it showed.** A file that nobody has opened for the purge's whole age is removed although a container has it bound. The bind then gives ESTALE.

**Cause.** The kernel tells the mount of neither. It keeps any file that has a name, so that it still has the inode proves nothing.

**Mend.** An expiry's census now goes to the mount, as a purge's does. That has the kernel drop the candidates' unused entries, and claims those that stay (`mount/src/unopened.rs`). [410](410-files-that-are-used-without-being-open.md) has the options, and what an older kernel does.

**What is left,** before Linux 6.18 only: a holder that no process shows, such as a descriptor on its way through a socket, or a bind in a namespace with no process. Such a kernel cannot be asked without dropping the living name, which detaches what is mounted on it. `a_purge_spares_a_file_whose_descriptor_is_in_a_socket_on_an_older_kernel` is expected to fail.

**Cost.** There too.

**Test.** The cases of A1328 in `cases/unopened_files.py`, which fail without the mend. One first failed by sparing too much, on a busy machine. A slow search is the guess: that now ends before the client's own limit does.
