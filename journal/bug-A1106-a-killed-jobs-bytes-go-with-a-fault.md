# A1106. A killed job's bytes are dropped for a fault that is mended a moment later

State: mended

**Found by.** The guide to compatibility admitted it. There was no script.

**How it showed.** Uploads or commits were refused, for damage or for a key that may not write. A job whose writes had all succeeded was killed, and its bytes were dropped at once. Its node logged that, and failed the file's next `fsync`.

**Cause.** Such bytes were held only while a living writer counted on them.

**Mend.** They are held for every writer that has not had the error, so for a killed one until they land or the file goes (`client/src/contents/faults.rs`).
Bytes whose writer has had the error are still given up, as on a local disk. An unmount gives up all, and says so.

**Tried and failed.** A model that tested the mend found two faults in it. The error of the kernel's release counted as told, so a mount still lost the bytes. And where they were held, they kept the job's lock from the rerun that would have cured the damage.

**Cost.** Their memory, until the fault is mended. `status` names the file only while some call waits for it.

**What that left.** A killed job that had a lock still lost such bytes when that is handed over, with the same error as before. To wait would stop its rerun, and to land them later would change the file under the next holder.

**Test.** `a_killed_jobs_bytes_are_held_until_uploads_work_again`, and `cases/contents/killed_beside_damage.py`.

**Second mend.** The lock now waits, as it does on a full store. Of three wishes only two can be had: that the lock passes, that no byte is dropped, and that the file does not change under the next holder. Waiting is the one that loses nothing and gives no wrong answer.
The wait ends when the fault is mended, or when anybody removes or empties the file.

**Its cost.** A rerun that needs the lock before it replaces the damaged output now waits for an administrator.

**Its tests.** `a_killed_jobs_bytes_outlast_damage_though_it_had_a_lock` fails without it. The case that wanted the lock to pass at once is replaced by two, in which the output is first removed or emptied.
