# C2683. A remount says "busy" though no file is open

State: mended

**How it showed.** A2369's case failed in two runs of CI. With 24 at a time on 32 cores it failed in 7 runs of 120, and on `ca9f7bac` in 18 of 200. The refusal lasted until somebody made a `stat` of the top.

**Cause.** If a rank is slow to give a directory's counts, a check is answered with the last that were known. At first those are zeros. The kernel takes an inode with no links for one that has been removed and is still in use, and then refuses `remount,ro`.

**Mend.** A check is told of one link at least. It shows that to nobody.

**Test.** `a_check_never_says_that_a_directory_has_no_links`, and that case.
