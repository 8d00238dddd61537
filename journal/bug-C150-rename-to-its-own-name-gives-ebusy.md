# C150. A rename of a name to itself can give EBUSY

State: mended

**How it showed.** In seed 4101 of the differential test, a user renamed a pipe that it may not open to its own name, on a mount without `default_permissions`. On any mount, 1% of such renames failed while another node kept replacing the file or directory.

**Cause.** The kernel answers that rename by itself, unless its two look-ups of the name find different nodes. The mend of [C42](bug-C42-changes-of-an-alias-miss-its-directory.md) refused every rename that reached the mount with one name at both ends, where it meant only one between a directory and its alias.

**Mend.** Only that is refused (`mount/src/ops/removals.rs`). The rest go to the rank, as they did before. A directory first gets a stand-in, since the kernel takes the target of a rename for dead.

**Test.** The cases `rename_of_a_pipe_to_its_own_name_gives_ebusy` and, by hand, `rename_of_a_changing_name_to_itself_gives_ebusy`.

**Cost.** None.

**Review.** Somebody else met the same fault apart, and ran their own case, `rename_onto_itself_fails_while_the_name_changes_hands`. There the directories are exchanged and so live on, and each must still take a new name afterwards. 45 of its 2,000 renames failed before the mend, and none with it.
