# C80. `mkdir` of a directory that another node has moved gives ESTALE

State: mended

**How it showed.** In seeds 156011, 156113, 156205 and 156207 of [journal 156](156-an-outside-check-after-the-second-mends.md), `mkdir` gave ESTALE in place of EEXIST. It needs no fault, and the last two are runs of a test in the suite.

**Cause.** Since the mend of [C15](bug-C15-rename-sees-an-old-ancestor.md), a look-up that finds a directory at a new place has the kernel move its entry there. If the old parent is locked the kernel gives ESTALE, and the mend counted on it to walk again.
It does for most calls, but not when it looks up the name that `mkdir`, `mknod`, `symlink` or `link` is to make.

**Mend.** That look-up gets an inode of its own, which is enough for EEXIST. The next one moves the entry (`mount/src/ops/moves.rs`).

**Test.** The case `making_the_name_of_a_moved_directory_gives_estale`. Without the mend 2 of its 40 calls gave ESTALE.

**Cost.** None.

**Review.** Somebody else tried `bind`, `O_CREAT` with and without `O_EXCL`, `RENAME_NOREPLACE`, `unlink`, `rmdir` and `mkdir -p` on such a name, and four calls through two such directories in one path. They did so with and without `default_permissions`, while the old parents were busy. All 132 calls got a disk's answer.
