# B21. A `read` into a shared mapping is lost if its pages are dropped meanwhile

State: partly mended

**How it showed.** It came with the mend of [B6](bug-B6-a-growing-log-reads-as-zeros.md), though `O_DIRECT` always had it. A worker read its input straight into the
mapped output, while another process mapped that too. Whole pages stayed zeros.

**Cause.** For a read round the cache, the kernel picks the pages before it asks. An `mmap` or an `open` of the output drops them all the same, and the bytes go to pages
that belong to no file.

**Mend.** If a reader's user has pages here that could be stored to, the mount looks in `/proc` for where the bytes will land. Those for a shared mapping of its own files
it also writes itself, before it answers (`mount/src/ops/mappings.rs`). Where that could not work, the opening goes through the cache as it used to: if the mount cannot
trace the opener, if that has a ring for asynchronous calls, or if it has a writable shared mapping on another mount (`mount/src/process/reading.rs`).

**What is left.** The kernel fixes an opening's way at the `open`. So such a program can still lose a read if it opened its input before it made its ring or the other
mount's mapping, inherited the descriptor, opened it with `O_DIRECT` or `O_APPEND`, or opened it while the file was open only for writing on that mount. Read into a buffer,
and copy. B6's mend stays, since its zeros came to any follower of a log, and this needs all of the above.

**Test.** The cases of B21. `a_read_into_a_mapping_by_a_later_ring_is_lost` is expected to fail.

**Cost.** Such a read waits for a commit. Any read by a process with a shared mapping of this mount takes a look at `/proc`, and so does the first by any process of that
user after a new page has been mapped. Each `open` for reading reads `/proc/PID/statm`, and the mappings too if that has changed. Not measured. Openings that go through the
cache have B6 to B9 and B11 again.

**Review.** Someone who did not write the first mend staged its three gaps. Each lost 90 to 320 KB of 8 MiB. The rule for openings is theirs. They found no way to hold a
drop back: the pages are picked before the mount hears of the read.
