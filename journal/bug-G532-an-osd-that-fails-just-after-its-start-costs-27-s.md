# G532. An OSD that falls silent just after its start costs 27 s

State: mended

**How it showed.** In one of ten faults of `rankfs bench machines --store rados --silence osd`. That OSD had been up for 1.9 s.

**Cause.** The monitors accuse no OSD that they have not heard since it came up. They learnt of its return by reading the map every 2 s, and pinged it only once Ceph's manager listed it in a placement group, seconds later.

**Mend.** An OSD that was pinged before is pinged as soon as the map has it up, and that is read every 0.5 s while one is down. One that fails within that half second is still left to Ceph.

**Test.** `an_osd_that_falls_silent_a_second_after_its_restart_is_marked_down` in `monitor/src/osds/tests.rs`.

**Cost.** Six small questions a second to Ceph's monitors, in place of one and a half, while an OSD is down. After one has been removed that lasts until the monitors restart.
