# E1509. After `prepare-ceph`, an OSD that has lost its monitor logs in again every 4.5 s

State: open, after two attempts that failed

**How it showed.** Ceph's monitor paused for 4 s. Afterwards each OSD made 4.3 new connections to it in 20 s. No call failed.

**Found by.** A lead of the tester who found [E1505](bug-E1505-every-process-logs-in-every-three-seconds.md).

**Cause.** As there. An OSD first looks 4.5 s after a search for a monitor, and `prepare-ceph` gives it a limit of 2 s.

**Why no setting mends it.** By `MonClient`'s source, an OSD first checks its monitor's silence when its search would have ended, and has sent no ping since the login. So the limit must exceed the longest search, and a search must outlast the slowest login. Ceph's defaults allow 30 s for both. With those, OSDs would wait 30 s for the monitor of a dead rack.

**Tried and failed.** Each set of values was given to Ceph 16.2.15's three OSDs by `ceph config set osd`, after `prepare-ceph`. Logins were counted in their logs. For the last column, `strace` delayed each of the monitor's sends by 0.7 s. One run each, on a busy machine:

| `mon_client_…` | Logins of each OSD in 40 s, after a pause of 7 s | After one of 20 s | Logins of all three to a slow monitor, in 120 s |
|---|---|---|---|
| `ping_timeout` 2, as shipped | 6.0 | 4.0 | 29 |
| `ping_timeout` 5 | 1.3 | 4.0 | 24 |
| `ping_timeout` 3.5, `hunt_interval_max_multiple` 1 | 0 | 0 | **0** |

The second leaves the loop after a longer pause. The third ends it, but then no OSD can log in to a slow monitor at all, which is far worse than needless logins. Each is one or two rows of `TIMERS` in `store/src/rados/osds.rs`, so there is no patch.

**Cost.** None, since nothing was changed.

**What is left.** Restarting the OSD ends the loop. To trade it for a longer wait after a rack's loss, run `ceph config rm osd mon_client_ping_timeout`.

**Test.** The case of E1509 is expected to fail.
