# A3301. `fs mv` replaces a link that it has refused to follow

State: mended

**Found by** a tester, which is a model, at `425f5d2b`.

**How it showed.** Root moved files to a user's link to a directory. The first replaced the link, and each further one the last.

**Cause.** Any error of the look at the target meant "not a directory".

**Mend.** `lead_to` gives "nowhere" only for ENOENT, ENOTDIR and ELOOP. `fs ln` and `fs ls` use it too, and the look through the kernel has the same rule.

**Test.** `fs_mv_replaces_no_link_that_it_may_not_follow`. It fails on `425f5d2b`.
