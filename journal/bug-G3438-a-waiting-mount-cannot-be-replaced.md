# G3438. A mount cannot be replaced while it waits

State: open

**Found by** its builder, a model, and the testers of journal 616.

**How it showed.** Beside a rank that is down, a full store or a seal, `rankfs mount --replace` holds calls up for 2 s, says what it waited for, and leaves the old process serving. A mount with 540,000 inodes was refused twice, and a user with no `/run/user/UID` always is.

**Cause.** A mount is handed over only at rest ([548](548-a-mount-is-handed-to-a-new-process.md)). Calls that are under way, and held bytes, are not among what is saved.

**A mend to try.** Save those too, so that the successor repeats them. None has been built.

**Test.** `a_mount_is_replaced_while_a_job_waits_for_a_silent_rank` is expected to fail. `a_refusal_beside_a_silent_rank_does_not_last` checks that a later try succeeds.
