# G1507. Restarted monitors mark down an OSD that has often been down, and it exits

State: mended

**How it showed.** After five markdowns and a restart of each monitor, a pause of 3 s got the OSD marked down again, and Ceph ended it.

**Found by.** A tester, which is a model, by `store/restarted-monitors-make-a-flapping-osd-exit.py`.

**Cause.** Returns were counted only in the monitors' memory.

**Mend.** An OSD adds a million to the nonce of its cluster address whenever it is marked down, so Ceph's map shows how often its process has come back. A monitor takes those that it did not see for having happened just now. Nonces of any other form count as many returns.

**Weighed.** Gossiping the counts would not outlast a restart of all monitors at once.

**Test.** `restarted_monitors_leave_alone_an_osd_that_has_often_been_down`, on the model. It needs the new field, so only the script was run on the old code.

**Cost.** After a monitor starts, an OSD whose process has come back three times is left to Ceph for ten minutes.
