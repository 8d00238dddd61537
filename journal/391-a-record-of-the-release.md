# 391. Another record of `938540b6` under faults

A tester, which is a model that wrote none of the code, recorded clients while nodes were killed, paused and cut off, and judged the record with its own checker.
There were 18 runs, three of them on RADOS, with 1,314,116 calls, 1,349 faults, 62 drains and 198 moves by the balancer.

- No confirmed data was lost.
- It found one wrong answer, [C1516](bug-C1516-an-ended-program-gives-etxtbsy.md). Blocks also stayed behind absent sessions, as in [F652](bug-F652-snap-leaves-sessions-behind.md).
- One alarm is explained and not proved. On RADOS, a synced write was only partly there just as the store filled. The recorder had ignored `pwrite`'s count, and the same call was then seen to return short. One run with that mended was clean.
- It gave no verdict on about two fifths of the promises: those on security, scale, Ceph's own faults, upgrades and most tools.
