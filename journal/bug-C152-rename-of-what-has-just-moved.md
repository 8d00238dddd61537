# C152. `RENAME_NOREPLACE` can give ENOENT for what another node has just moved

State: open

**How it showed.** In seed 4362 of the differential test, on a mount without `default_permissions`. A thread's call ends with a look-up, as a `mkdir` that gets EEXIST does. Another node renames what it found. If the thread's next request is for a rename with `RENAME_NOREPLACE`, of the new name or through it, that gives ENOENT. Nothing is changed, and the same call then works.

**Cause.** The mend of [C34](bug-C34-loser-of-a-rename-gets-eexist.md) takes a look-up that finds what the thread has just found elsewhere for that of the rename's target, and hides the name. It cannot tell that the earlier look-up belonged to another call. With `default_permissions` a request for the directory's attributes comes between the two, and tells it.

**Mend.** None yet. The look-up could give ESTALE the first time, and hide the name only on the second walk, when both look-ups surely belong to one call. That uses up the kernel's one repetition, and the kernel swallows that error for a name that it has cached. It has not been tried.

**Test.** The case `rename_of_what_has_just_moved_gives_enoent`, which is expected to fail.

**Cost.** None.
