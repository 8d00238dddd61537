# G531. A silent rack costs up to 28 s if one of Ceph's monitors is in it

State: mended

**How it showed.** In [235](235-telling-ceph-of-a-silent-osd.md). The benchmark's Ceph had one monitor, which never failed.

**Cause.** Ceph makes no map until its monitors have missed the dead one and held an election, and whoever listened to that one hears of no map for 30 s.

**Mend.** `prepare-ceph` lowers four more timers, and rankfs's own processes leave a silent monitor after 2 s ([265](265-a-rack-with-one-of-cephs-monitors.md)).

**Test.** `rankfs bench machines --store rados --silence rack`, and for false alarms the case `overload_on_ceph_marks_no_osd_down_and_calls_no_election`.
