# A24. An evicted mount's unsent changes land under the lock's next holder

State: mended

**How it showed.** A node was cut off and evicted while its jobs had an append, a write and a truncation waiting under locks. When it came back they landed, while another node held those locks.

**Cause.** Whatever had not been sent was given to the next session. A truncation that had been refused was also sent again with no look at its lock.

**Mend.** A change to a file's contents fails unsent if the file has lost a lock since it was asked for, and is checked again before each sending. A lock may guard other files, so an eviction also fails all that a user with an exclusive lock had yet to send to that rank, buffered writes included.

**Test.** `client/tests/machine/locks.rs`, and the case `changes_under_a_lost_lock_land_later`.

**Cost.** The client's machine knows users and not jobs. So at an eviction, that user's other jobs on the node get EIO for their unsent changes at that rank too.
