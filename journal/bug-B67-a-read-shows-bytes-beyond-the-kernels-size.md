# B67. Bytes that a `read` has shown cannot be sent or stored to

State: mended

**How it showed.** With no fault, another node added to an open file, and a job read the new bytes. `sendfile` then found the end of the file before them, and a store to them through a mapping was lost, though it was synced.

**Found by.** The mend's author, by reading.

**Cause.** A read round the cache does not move the kernel's size ([B6](bug-B6-a-growing-log-reads-as-zeros.md)). Mappings and `sendfile` end at that size, and ask nothing first.

**Mend.** Before a reader is shown bytes beyond the size that the kernel surely has, the kernel is given the file's size (`show_reader` in `mount/src/ops/refresh.rs`). A file with pages gets it from the helper. Any other gets it by the notice of
[B62](bug-B62-a-late-helper-loses-stores.md), which needs no path, and so does not wait for the rank of the mount's top. The answer to a truncation waits for such a notice, which would otherwise bring the older size back.

**Test.** The cases of B67. Without the mend the store was lost, and 40 of 40 files ended too soon. No case reaches the rule for truncations.

**Cost.** A notice, or a trip to the helper, for the first read of what another node has added. The notice leaves an empty page in the kernel's cache. Not measured.

**Review.** Someone who did not write it saw its cases fail without it and pass with it. In 967 races of `ftruncate` with an append and a reader, `sendfile` always gave what `read` had. After an append that overlapped an `open` with `O_TRUNC` it found the file empty in 31 of 191, as it did before the mend.
Under load, a read of another node's new bytes in a file with pages took 3.5 ms where it had taken 0.9. It also waited for as long as a neighbour computed after a `utime`, there 0.5 s, which was new.
