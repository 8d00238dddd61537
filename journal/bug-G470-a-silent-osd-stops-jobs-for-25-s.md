# G470. A silent OSD stops jobs for 25 s

State: mended

**How it showed.** With Ceph's default timers and one of three OSDs stopped, every `fsync` and most other calls waited for 23 to 27 s.

**Cause.** Ceph marks an OSD down only after its peers have missed it for 20 s. A new primary then also outwaits a read lease of 16 s.

**Mend.** [The monitors tell Ceph](235-telling-ceph-of-a-silent-osd.md).

**Test.** `cases/store/silent_osds.py`, on a Ceph that would wait for ten minutes, and `monitor/src/osds/tests.rs`.
