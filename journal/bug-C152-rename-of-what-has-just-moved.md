# C152. `RENAME_NOREPLACE` can give ENOENT for what another node has just moved

State: mended

**How it showed.** In seed 4362 of the differential test, on a mount without `default_permissions`. A thread's call ends with a look-up, as a `mkdir` that gets EEXIST does. Another node renames what it found. If the thread's next request is for a rename with `RENAME_NOREPLACE`, of the new name or through it, that gives ENOENT. Nothing is changed, but the same call fails again.

**Cause.** The mend of [C34](bug-C34-loser-of-a-rename-gets-eexist.md) takes a look-up that finds what the thread has just found elsewhere for that of the rename's target, and hides the name. It cannot tell that the earlier look-up belonged to another call. With `default_permissions` a request for the directory's attributes comes between the two, and tells it.

**Mend.** On such a mount the look-up first gives ESTALE. The kernel walks again, and both look-ups then belong to this call. The name is hidden only if the same happens there at once again (`mount/src/kernel/lookups.rs`). Other mounts are as they were.

**Test.** The cases `rename_of_what_has_just_moved_gives_enoent` and, by hand, `loser_of_a_rename_gets_eexist_where_the_kernel_checks_nothing`.

**Cost.** The loser of such a race walks its paths twice. If its kernel had cached the new name, it swallows the error and asks again, so that loser gets EEXIST, as in what is left of C34. Not measured.
