# B44. An `O_DIRECT` read from another file system into a shared mapping can be lost

State: open

**How it showed.** It came with the mend of [B6](bug-B6-a-growing-log-reads-as-zeros.md). A job read a local scratch file with `O_DIRECT`, straight into its mapped
output, while another process kept mapping that. From 128 to 320 KiB of 32 MiB stayed zeros.

**Cause.** That of [B21](bug-B21-a-read-into-a-mapping-is-lost.md): the kernel drops all of a file's pages at each `mmap` of an opening that goes round the cache, even
those that a device is filling. But here the mount hears of neither the read nor the `mmap`, so B21's mend cannot reach it.

**Mend.** None has been tried. Sending every opening that reads and writes through the cache would spare those pages at an `mmap`, though not at an `open` or a lock, and
would bring B6 back for all such openings. Read into a buffer and copy, or read without `O_DIRECT`.

**Test.** The case of B44, which is expected to fail.

**Cost.** None.
