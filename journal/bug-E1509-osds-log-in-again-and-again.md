# E1509. After `prepare-ceph`, an OSD that has lost its monitor logs in again every 4.5 s

State: open

**How it showed.** Ceph's monitor paused for 4 s. Afterwards each OSD made 4.3 new connections to it in 20 s. No call failed.

**Found by.** A lead of the tester who found [E1505](bug-E1505-every-process-logs-in-every-three-seconds.md).

**Cause.** As there. An OSD first looks 4.5 s after a search for a monitor, and `prepare-ceph` gives it a limit of 2 s.

**Weighed.** By `MonClient`'s source, the limit must exceed the longest search, and a search must outlast the slowest login. Ceph's defaults allow 30 s for both. With those, OSDs would wait 30 s for the monitor of a dead rack. With searches capped at 3 s, an OSD could never log in to a slow monitor, which is far worse than needless logins. A limit of 5 s would end the loop only if the first search succeeds. None was built.

**What is left.** Restarting the OSD ends the loop. To trade it for a longer wait after a rack's loss, run `ceph config rm osd mon_client_ping_timeout`.

**Test.** The case of E1509 is expected to fail.
