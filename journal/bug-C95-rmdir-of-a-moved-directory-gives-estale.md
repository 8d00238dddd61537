# C95. `rmdir` gives ESTALE if its directory has just been moved there, and is then replaced

State: mended

**How it showed.** In seed 837627067 of chaos, with `evict-by-hand,kill-holder`, a mount's `rmdir` broke `NoErrors`. Another node had just moved the directory from another parent. The call waited 2 s, during which a third renamed another directory over it.

**Cause.** The kernel repeats a call only once after ESTALE. The look-up offered the directory's old node id, so that the kernel would move its entry ([C15](bug-C15-rename-sees-an-old-ancestor.md)). That fails if the old parent is busy, and so used the one repeat.
The removal then met another directory than the look-up had, and asked for a repeat too. The history does not show the kernel's requests, but this order gives the same error when it is staged.

**Mend.** The look-up of an `rmdir` tries no move, unless something is mounted inside (`mount/src/ops/moves.rs`). And a second walk gets its stand-in however long its look-up waits for the rank, where it had a second (`mount/src/kernel/stand_ins.rs`).

**Test.** The case `rmdir_of_a_moved_directory_that_is_replaced_gives_estale`, in which 2 of 8 removals failed without the mend. `a_directory_gets_its_stand_in_however_long_the_look_up_has_waited` fails without the second part.

**Cost.** The kernel's old entry stays where it was, as it does when another node removes the directory.

**Review.** Somebody else removed directories that another node had just moved, with and without `default_permissions`: an empty one and a full one with a job inside, and one with a mount inside. The answers were right, the job in the full one went on, and the mount stayed. Six processes on two mounts then made, moved, exchanged and removed six names at random, in 63,000 calls, with no error but ENOENT and EEXIST. But the mend leaves `getcwd` wrong in the removed directory: [C180](bug-C180-getcwd-names-a-removed-directory.md).
