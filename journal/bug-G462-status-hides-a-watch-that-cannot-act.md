# G462. `status` hides that a silent OSD cannot be marked down

State: mended

**How it showed.** In two ways. The watch's Ceph user was removed, and Ceph's monitor restarted: `status` still said healthy 70 s later, and the next silent OSD stopped jobs for 29 s.
And an OSD whose ports were cut was marked down, but came up again over new connections of its own. Jobs then waited 27 s, and `status` named no OSD.

**Found by.** A review of [235](235-telling-ceph-of-a-silent-osd.md), on real processes.

**Cause.** A connection that Ceph no longer accepts waits and gives no error, so the last check's good result stood. And an OSD that has not answered since it came up is rightly not accused, but was not reported either.

**Mend.** `osd_watch` warns once Ceph's map has not come for 30 s, and `osd_silent` names such an OSD after 8 s. The waits are as they were.

**Test.** `status_says_when_ceph_has_long_stopped_answering_the_watch` and `an_osd_that_only_the_monitors_cannot_reach_is_marked_down_once`, which both failed without the mend.
