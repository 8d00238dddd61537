# E1505. Every process logs in to Ceph again every 3 s

State: mended

**How it showed.** Each idle connection was made anew ten times in 30 s.

**Found by.** A tester, which is a model, by `store/every-process-logs-in-to-ceph-every-three-seconds.py`.

**Cause.** librados first looks at a monitor's silence 3 s after a login, and our limit was 2 s. It also woke once a second, so pings at 1.2 s went out only every 2 s.

**Mend.** The limit is 3.5 s, and it wakes every 1.2 s. The script then saw no new connection. In an earlier run beside four other Cephs on the same four cores it saw up to five in a process, which was not traced.

**Test.** The case of E1505: 5.0 logins for each connection on `938540b6`, and 0.1 now.

**Cost.** A process leaves a silent monitor of Ceph's after up to 3.6 s, by the timers. That has not been measured with a rack.
