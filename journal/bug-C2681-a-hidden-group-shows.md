# C2681. A hidden group shows

State: mended, but for mounts with `-o hide_groups`

**How it shows.** For a busy plain directory of root's, `statx` with `AT_STATX_DONT_SYNC` gives the group 65535 and no rights for it. A root without `CAP_CHOWN` can `chgrp` it to 65535, and cannot `chgrp` it to its own group unless it is a member. `bec01b4e` did neither.

**Cause.** [The kernel is made to keep that copy](564-hiding-a-directorys-group.md), and answers these calls from it with no request.

**Mend.** The group is hidden only with `-o hide_groups`. No exact form was found:

| Idea | Why not |
|---|---|
| A true mode for `statx`, and another for checks | The kernel shows `orig_i_mode`, but sets it from the same answer as `i_mode`. They differ only in the sticky bit |
| Keep the true group, and drop only its bits | The mode is still false, and the group's members are refused |
| Have the list cached when the check comes | `fuse_perm_getattr` forgets it before each request |
| Refuse `chgrp 65535` in the mount | It would end one of three symptoms. The other two send no request |

**Cost.** A stranger's step through a directory of root's takes two trips again, as on `bec01b4e`. A `stat` four levels down takes 10, against 6 with the option (`call_costs.py`). [501](501-where-the-pipelines-time-goes-now.md) counted 9.5 million for the pipeline with it, and 15.7 without.

**Test.** `a_stat_from_memory_shows_the_true_group` fails on `968c2e3c`. The other cases in `groupless.py` now mount with the option. `with_hide_groups_a_stat_from_memory_shows_the_true_group` is expected to fail.
