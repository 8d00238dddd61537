# E1902. A connection that a long outage has spoilt stays in use for a minute

State: mended

**Found by.** A tester, which is a model, as a lead. A maintainer staged it.

**How it showed.** Five mounts were cut off from Ceph for 105 s, and blocklisted meanwhile. Their writes went on 51 and 52 s after the path was mended, in two runs. The guide said about 10 s at most.

**Cause.** The pause between trials of a new connection grew to 60 s.

**Mend.** It grows to 8 s. The same writes then went on after 7 and 8 s.

**A wrong staging.** `ceph osd pause` did not show it: the old build took 2 s too. Probably a trial waits through that pause, so its own pauses never grow.

**Cost.** A process whose operations are stuck tries a new connection more often: by the code, every 16 to 24 s in place of every 42 to 76. That is only during an outage.

**Test.** `a_connection_that_a_long_outage_spoilt_is_soon_replaced`.
