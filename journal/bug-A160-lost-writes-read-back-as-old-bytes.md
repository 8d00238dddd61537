# A160. Writes that an eviction has lost are read back as the old bytes, with no error

State: open

**How it showed.** A job wrote 8 MiB to a scratch file and kept it open, and its mount was evicted. The job then read the file by the same descriptor, and found it empty. It wrote a result from that, and the result's `fsync` succeeded.
A file that is rewritten in place gives its old bytes. Only a later `write`, `close` or `fsync` of the descriptor fails, and many programs never look at the `close` of a scratch file. It was so at `8c7dbf9` too.

The loss is allowed, but the answer is not: a client is promised that it sees its own writes, and the mount knew of the loss when it answered. [B40](bug-B40-a-refused-write-vanishes-before-its-error.md) mended the same for a full store.

**Cause.** Reads do not ask whether their descriptor has lost bytes.

**Test.** The case `lost_writes_are_read_back_as_the_old_bytes`, which is expected to fail.
