# 465. Trying the reading of revocations

A model that had not written [H1520's mend](bug-H1520-a-revoked-monitor-is-trusted.md) used its first version as programs of the C library would, on RADOS. Each row ran with Ceph well, with Ceph's monitor stopped, and with the monitors' credential on the data pool's list.

| The program | What happened |
|---|---|
| Only connects; ignores SIGCHLD; has closed descriptors 0 to 2 | It connected in 0.06 s, or in 2.0 s with Ceph stopped, and no helper was left. It refused the revoked monitors |
| Has a handler for SIGCHLD | **The handler ran, all three times,** for a child that the program had not made |
| Has a thread in `wait()` for a worker of its own | **That thread got the helper,** one time in three |

Forty commands at once took 0.9 s. From reading, only the helper keeps the limit of 2 s, so one that is stopped would hold `rankfs_connect` up. The one case that the mend changed is as strict as before.
Mounts, and thousands of programs that start at once, were not tried.
