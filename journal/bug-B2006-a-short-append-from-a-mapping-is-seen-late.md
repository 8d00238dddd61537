# B2006. A short append from a mapping is seen 0.1 s late, even by its writer

State: mended

**Found by.** A tester (a model). The mend of [B2003](bug-B2003-an-append-from-the-files-own-mapping-hangs.md) brought it.

**How it showed.** An append's buffer is a mapping of a file on the same mount, and runs past that file's end just where the kernel cuts the call. `write` returns a short count, and for 0.1 s `fstat` and `read` show none of those bytes. None is lost.

**Cause.** The mount took any address in one of its own files to be good, and so kept the first parts for a rest that never came.

**Mend.** The mapping's line in `/proc` has its file and offset, and the mount compares that with the largest size which the kernel may have. If that bound is too high, as while another node shortens the file, the delay remains.

**Cost.** None.

**Test.** `a_short_append_from_a_mapping_is_seen_by_its_writer` failed before.
