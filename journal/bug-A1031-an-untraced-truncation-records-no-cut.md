# A1031. A killed job's bytes show in the output of its untraced rerun

State: mended

**How it showed.** It came with the mend of [B86](bug-B86-a-look-for-capabilities-passes-for-a-truncation.md). The rerun emptied a file that was still empty, wrote and synced. The first run's late bytes then followed its own.

**Found by.** A tester of the mend, a model that wrote none of it.

**Cause.** A truncation that may be the kernel's own was not carried out if the file had that size. So the late commit had no cut to go beneath.

**Mend.** It is carried out, on condition that the file still has the version with that size. That holds for unseen callers too, and takes set-id bits as any truncation does. Such a call can still be refused ([C1034](bug-C1034-an-untraced-truncation-gives-einval.md)).

**Test.** `an_untraced_reruns_truncation_covers_a_killed_jobs_bytes`, which fails without the mend.

**Cost.** One change for each such call.
