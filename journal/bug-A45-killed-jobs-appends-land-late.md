# A45. A killed job's appends land after its rerun's

State: open

**How it showed.** A job appended to its log, and was killed while its node was cut off. Its rerun appended and synced on another node. When the first node came back, the first attempt's line went after the rerun's. No byte was lost.

**Cause.** An append is acknowledged from the mount's buffer, and gets its place when it is committed.

**Mend.** None has been tried. Once the rerun has synced, the late bytes can only go after it, move it, or be dropped, and the last two lose what was confirmed. So a mend must give each append its place before it is acknowledged, by a trip to the rank for every `write`.
A job that appends under a lock is not affected, since its lock outlasts its writes, and neither is one whose rerun empties the log.

**Test.** The case `killed_jobs_appends_land_after_its_reruns`, which is expected to fail.

**Cost.** None.
