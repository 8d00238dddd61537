# C184. While a node renames a directory, its old name still works there

State: mended

**How it showed.** A listing of a path gave ENOENT, and `listxattr` of it then worked. Staged, one node's rename of a directory waited, and another node moved that directory meanwhile. On the first node `setxattr`, `statvfs` and an `open` with `O_PATH` still reached it by the old name, and a file was removed through that descriptor.
With no fault, the old name worked in 2 or 3 of 600 renames after another node had seen the new one.

**Found by.** A tester who checked a record of calls on real processes against the promises.

**Cause.** The mend of [C6](bug-C6-getcwd-fails-after-own-rename.md) told every look-up of the old name that it was good, and took that back only at a request for attributes. These calls make none. Overlapping the rename does not excuse them, since another node may have seen the name go before they began.

**Mend.** A directory is now treated as an open file was: only a call that must ask for attributes, or set them, is misled (`mount/src/ops/names.rs`). Any other hears the truth, at which the kernel drops its entry, perhaps at the new name.
That thread then looks the old name up afresh, under the parent's lock. So the rename and the dropping are both over, and the helper brings the entry back (`restore_what_it_dropped` in `mount/src/ops/moves.rs`).
If anything is mounted inside, the call gets EINTR instead, as in [H13](bug-H13-rename-elsewhere-strips-a-container.md).

**Test.** The case `an_old_name_works_while_a_rename_of_it_waits`, in which four of six calls work without the mend. By hand, `getcwd_comes_back_after_the_truth_about_an_old_name` fails without the helper's walk.
`mounts_inside_survive_the_truth_about_an_old_name` passes even without this EINTR, since that of H13 covers all but a look-up that comes as the rename is answered. No test stages that moment.

**Cost.** If such a call overlaps the rename, it costs a search of `/proc` for mounts, and `getcwd` inside the directory can fail until the helper has walked there. That is a smaller wrong than a change through a name that has gone.

**Review.** On real processes, the staged case fails on the old program and passes on the new. Of 20 calls on a directory and on an open file, none changed anything by the old name. But at `e32b83d`, `statx` still found it with `AT_STATX_DONT_SYNC` or a mask that needs no request, and five gave EISDIR or ENOTDIR for ENOENT. That is [C186](bug-C186-calls-with-no-request-find-an-old-name.md).
In two races of about 20,000 calls each with renames, a mount inside always stayed, and 16 calls got the EINTR that is described above. The old program gave none.
