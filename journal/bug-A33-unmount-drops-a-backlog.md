# A33. An unmount drops a killed job's writes after a minute of outage

State: mended

**How it showed.** A job was killed while its writes waited for the data pool, and its node was unmounted. After 60 s the mount's process gave up, and the writes were gone.

**Cause.** The last sync had a time limit.

**Mend.** It has none.

**Test.** The case `unmount_keeps_a_killed_jobs_writes_through_a_long_outage`.

**Cost.** The mount's process stays until the outage is over, or it is killed.
