# B2000. The simulator's judge of contents refuses an error that is promised

State: mended

**Found by.** A maintainer, a model, who ran more seeds than CI does.

**How it showed.** Seed 299 of `--jobs contents` failed at `52e42752`: "no fault explains this error".

**Cause.** Since [A1106](bug-A1106-a-killed-jobs-bytes-go-with-a-fault.md), a killed job's bytes stay held after a failed upload, and calls that need them give EIO until they land. The judge still took every EIO for a loss. So it blamed an opening that was younger than the fault, or demanded that a later `fsync` fail too, though nothing had been lost.

**Mend.** It allows EIO while a killed job has an unsettled write to that file on that client, and only after a fault there (`may_meet_held_bytes`). Whatever an `fsync` vouches for must still be in the file. The product is unchanged.

**Cost.** None.

**Test.** `a_read_may_fail_while_a_killed_jobs_append_is_held_for_a_fault`. The planted breaches of contents are still noticed.
