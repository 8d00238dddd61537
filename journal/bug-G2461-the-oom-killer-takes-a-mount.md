# G2461. The OOM killer can take a mount before the job that used the memory

State: mended

**How it showed.** By reading: a mount's `oom_score_adj` was 0, so with 540 MB it ranked above many small jobs. Its death ends every job on the node.

**Mend.** The mount and its helper have -999, and the keeper -1000. A mount with -1000 that outgrew its own control group could be neither served nor ended. With -1000 the keeper is spared even by `memory.oom.group`.

**Test.** `the_oom_killer_takes_a_mount_last_and_its_keeper_never`. It reads the scores, and stages no shortage. Where root lacks `CAP_SYS_RESOURCE` it shows only that the mount still starts, so it also runs on the emulated kernel.
