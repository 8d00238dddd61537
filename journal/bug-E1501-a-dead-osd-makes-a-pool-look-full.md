# E1501. One dead OSD makes a pool with a quota look full

State: mended

**How it showed.** With 140 of 200 MiB used, one OSD of three was killed, and writes got ENOSPC.

**Found by.** A tester, which is a model, by `store/a-dead-osd-gives-enospc-under-a-pool-quota.py`.

**Cause.** `df`'s figure `stored` is the bytes on all OSDs, divided by the copies that are not degraded. It rose to 210 MiB. Ceph holds a quota against the true size.

**Mend.** A pool with a quota of bytes is measured by `osd pool get-quota`.

**Test.** `a_quota_of_bytes_goes_by_the_true_size_while_an_osd_is_down`, with the figures of that run. It needs the new argument, so it was not run on the old code. The script passes, with `stored` at 214 MiB.

**Cost.** A second command for each measurement of such a pool.
