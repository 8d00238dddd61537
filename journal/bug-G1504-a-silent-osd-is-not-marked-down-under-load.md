# G1504. Under load, a silent OSD is not marked down

State: mended

**How it showed.** Twelve nodes stored small files as one OSD was paused. It went down only after 25 s, and `status` called all three silent.

**Found by.** A tester, which is a model, by `store/a-silent-osd-is-not-marked-down-under-load.py`.

**Cause.** The ping was a command. An OSD reads no client's message while 256 requests are open, and those waited for the silent replica.

**Mend.** A ping is a new TCP connection, and the first byte of Ceph's banner. In the script the OSD is now down after 1.9 s.

**Weighed.** Raising `osd_client_message_cap` would take a safeguard from all of Ceph's users.

**Test.** The case of G1504, with a cap of one. It fails on `938540b6`.

**Cost.** Each OSD accepts ten connections a second from each monitor.
