# C63. On one mount, an open file seems deleted after its rename

State: a limit of FUSE

**How it showed.** One process renamed a file while another on the same mount looked for its old name. After 127 of 400 renames, `/proc/self/fd` showed the file as
deleted. The descriptor went on working.

**Cause.** That of [C6](bug-C6-getcwd-fails-after-own-rename.md), whose mend covered only directories: the look-up finds nothing, and the kernel drops the entry, which by
then has the new name.

**Mend.** C6's now covers a file that is open on this mount. A `stat`, an `access`, an `open` without `O_CREAT`, or a change of times, mode, owner or size is told that the name is good, with the file's present size, and its next request is failed so that it walks again.

**What is left.** Any other call that overlaps the rename, such as an `open` with `O_PATH` or `O_CREAT`: it either makes no request that could be failed, or could be left with a wrong ENOENT. Also a mount without `default_permissions`, an exchange, and an old name that has been taken again at once. Use the descriptor, or open the new name again.

**Test.** The case `an_open_file_seems_deleted_after_its_own_nodes_rename` went from 66 of 400 renames to none. `an_open_file_seems_deleted_if_its_old_name_is_being_changed` went from 144 to none. `an_open_file_seems_deleted_if_its_old_name_is_only_looked_up` is expected to fail.

**Cost.** A look in the client's cache for each rename, and at `/proc` for a look-up that overlaps one of an open file. Not measured.

**Review.** Somebody else ran the case for changes of the old name again. None of its 400 renames left the file looking deleted.

**Under load** the case for changes of the old name failed in 2 of 16 runs, each time at one rename. The mount asked the client's cache whether the old name was an open file, and a change of that file or a lapse of the lease empties that. It now goes by what the rename's own look-up was given.

**The proof was checked again** in [489](489-checking-the-proofs-about-names.md). The rest stays listed, with its case, and gets no further mend.
