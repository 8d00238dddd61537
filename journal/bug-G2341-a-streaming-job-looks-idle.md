# G2341. A job that streams looks idle in `rankfs top`

State: mended

**How it showed.** A job read 690 MB/s, and `rankfs top --by job` had no line for it.

**Cause.** Clients reported only their requests, and contents go straight to the store.

**Mend.** A report also has the bytes read and written, and the time that calls waited. The ten busiest are chosen with 64 KiB counting as a request. Limits still count only requests.
A read is charged to whoever opened the file, since the kernel's read-ahead names no caller. A call is charged when it ends, and for a second at most, so a stall shows in `rankfs status` and the log, not here.

**Test.** The case of G2341 in `cases/failures/long_waits.py`.
