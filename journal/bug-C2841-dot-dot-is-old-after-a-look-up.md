# C2841. `..` leads to the old parent for a second after a call that ends with a look-up

State: mended

**Found by** a tester (a model), as one wrong answer in 709,855 calls that were compared with tmpfs ([632](632-an-hour-against-logs-and-killed-jobs.md)). `bec01b4e` has it too.

**How it showed.** A job called `mkdir`, `readlink`, `getxattr` of an access list, or `open` with `O_PATH`, on the whole path of its own directory. Another node then moved that directory. If the job's next call came within a second and had `..` in it, that led to the old parent. So `rm ../x` could remove the wrong file.

**Cause.** The mount checks the names above a directory at which a walk begins ([C15](bug-C15-rename-sees-an-old-ancestor.md)). It left that out if the thread's last request was a look-up of that directory, since the thread was then thought to be in the middle of a walk. But those calls end with the look-up.
[C2254](bug-C2254-dot-dot-is-old-after-an-untraced-look-up.md) was the same guess, on mounts that could not trace.

**Mend.** The guess is gone. Every check of a directory needs the cache to vouch for the names above it, up to the first that is lent, or else asks the ranks about them. A walk that has just passed those names finds them cached.

**Cost.** A look in the cache for each unlent name above a directory, whenever a reader stores its answer for it or has none.

**Test.** The case `dot_dot_follows_a_move_after_a_call_that_ends_with_a_look_up`, which fails in all three of its ways without the mend.
