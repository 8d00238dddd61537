# E32. On a full Ceph, writes are refused for 20 s or more after a removal

State: open

**How it showed.** The case `full_ceph_cannot_be_emptied` removes a large file, waits 20 s and writes once. On a busy machine that
write got ENOSPC in three runs of four, with this case and its variants, though Ceph showed the room a moment later. A job that kept
trying could write after 22 s.

**Cause.** By reading, four waits add up: the purge's and the collector's, Ceph's own statistics, and the 2 s until a rank asks for
them again.

**Test.** That case, which is expected to fail, and sometimes passes. `full_ceph_beside_a_backup_cannot_be_emptied` shows that the room
does come back.
