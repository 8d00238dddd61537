# C2681. A hidden group shows

State: open

**How it shows.** For a busy plain directory of root's, `statx` with `AT_STATX_DONT_SYNC` gives the group 65535 and no rights for it. A root without `CAP_CHOWN` can `chgrp` it to 65535, and cannot `chgrp` it to its own group unless it is a member. `bec01b4e` did neither.

**Cause.** [The kernel is made to keep that copy](564-hiding-a-directorys-group.md), and answers these calls from it with no request.

**Why it stays.** It saves two fifths of a pipeline's trips, and lets nobody into anything. The other way to save them, `-o noacl`, differs in who is let in. `-o nolend` turns it off.

**Test.** `a_stat_from_memory_shows_the_true_group` is expected to fail.
