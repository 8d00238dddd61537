# A3300. `fs rm -r` empties a directory that a user has moved to safety

State: mended

**Found by** a tester, which is a model, at `425f5d2b`.

**How it showed.** A user moved a subdirectory out of `/scratch` while the command was at work, and it was emptied in its new place: 19,634 of 19,635 names in the case.

**Cause.** The command queued handles, and a handle follows its directory.

**Mend.** Each removal names the inode and the path of its directory, and the rank checks both ([700](700-commands-take-only-what-was-meant.md)). At level 2, and below 2,048 levels, the rank cannot: the first has only the command's look before each page, and the second nothing. A name that a job has removed first no longer stops the command.

**Test.** `fs_rm_leaves_a_directory_that_was_moved_away_before_its_turn` and `fs_rm_leaves_the_rest_of_a_directory_that_is_moved_away_in_its_turn`. Each fails on `425f5d2b`. In the simulator, `a_removal_in_place_is_refused_once_a_directory_above_has_been_moved`.

**The attack on the mend.** A second tester found that a confined credential was now refused, since the command climbed to the root. It climbs to the credential's path. That tester also timed it once, on two busy cores: 10.7 s against 3.2 for 1,500 small directories, and 27.5 against 5.9 for a chain of 2,100. Each removal of a directory now waits for the journal.
