# B2006. A short append from a mapping is seen 0.1 s late, even by its writer

State: open. It came too late for an attempt

**Found by.** A tester (a model). The mend of [B2003](bug-B2003-an-append-from-the-files-own-mapping-hangs.md) brought it, and stays, since a hang is worse.

**How it shows.** An append's buffer is a mapping of a file on the same mount, and runs past that file's end just where the kernel cuts the call. `write` returns a short count, and for 0.1 s `fstat` and `read` show none of those bytes. None is lost.

**Cause.** The mount takes any address in one of its own files to be good, and so keeps the first parts for a rest that never comes.

**Mend.** None. The mapping's line in `/proc` has its file and offset, so the mount could compare those with that file's size.

**Test.** `a_short_append_from_a_mapping_is_seen_by_its_writer` is expected to fail.
