# G2720. Stolen cores that had not been measured counted as none

State: mended

**How it showed.** Each server was given a `/proc/stat` of its own. With half of every machine stolen, a holder handed over to a standby that had just been restarted, or that had once failed to read that file.
A holder that had once failed to read it never handed over at all. A needless handover cost a job 60 ms.

**Cause.** A server reported 0% for its first 8 s, and for good after one error, such as a shortage of descriptors.

**Mend.** It goes on reading, and while it cannot tell it reports a share between the monitors' two limits. It is then neither robbed nor a refuge, for the monitors of either release.

**Test.** `the_share_is_unknown_at_first_and_while_a_reading_is_missing_and_never_zero`. The three runs on real processes were repeated with the mend, and moved the rank only in the last.
