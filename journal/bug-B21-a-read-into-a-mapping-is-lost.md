# B21. A `read` into a shared mapping is lost if its pages are dropped meanwhile

State: partly mended

**How it showed.** It came with the mend of [B6](bug-B6-a-growing-log-reads-as-zeros.md), though `O_DIRECT` always had it. A worker read its input straight into the
mapped output, while another process mapped that too. Whole pages stayed zeros.

**Cause.** For a read round the cache, the kernel picks the pages before it asks. An `mmap` or an `open` of the output drops them all the same, and the bytes go to pages
that belong to no file.

**Mend.** If a reader's user has pages here that could be stored to, the mount looks in `/proc` for where the bytes will land. Those for a shared mapping of its own files
it also writes itself, before it answers (`mount/src/ops/mappings.rs`).

**What is left.** It cannot see that for an asynchronous read, for a thread that it could not trace, or for a mapping of another mount's file. Read into a buffer, and
copy.

**Test.** The case of B21.

**Cost.** Such a read waits for a commit. Any read by a process with a shared mapping of this mount takes a look at `/proc`, and so does the first by any process of that
user after a new page has been mapped. Not measured.
