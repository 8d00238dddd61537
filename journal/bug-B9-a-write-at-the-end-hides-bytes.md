# B9. After a write at the end, another node's bytes before it read as zeros

State: mended

**How it showed.** Two mounts extended one file in turn. The first read zeros in place of the second's bytes until its next `open`.

**Cause.** A write raises the kernel's size over its padded page, and drops nothing.

**Mend.** `read` goes round the cache ([B6](bug-B6-a-growing-log-reads-as-zeros.md)). For mappings, the mount notes where it has left padding, and drops that before it
answers a write or `fallocate` that ends beyond it. Both need Linux 6.6.

**Test.** The two cases of B9.

**Cost.** That of B6.
