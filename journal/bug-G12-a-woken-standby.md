# G12. A standby that wakes from a pause gets a healthy holder deposed

State: mended

**How it showed.** The store was away for everybody, and a standby slept through that. It woke, said that the store had answered it steadily, and was given the rank. That was mixed seed 30909461.

**Cause.** Answers aged on a clock that skips pauses, so those from before the pause looked fresh.

**Mend.** A run of answers ages on the real clock, and silence on the one that skips pauses (`rank/src/server/answers.rs`). A pause then proves nothing either way.

**Test.** `broken_paths::a_standby_that_slept_through_an_outage_is_no_proof_that_the_store_answered`, and the case `woken_standby_deposes_a_healthy_holder`. The seed failed before this change, and passed with it alone. Later changes have moved it.

**Cost.** For 3 s after a pause, a standby cannot replace a holder that has lost the store. A test had demanded `steady` straight after a pause of 60 s, which is the bug. It now demands `recovering`.

**Review.** The changed test still refuses any complaint after a pause, and now also demands that the server is steady again within 4 s. The mend was not attacked otherwise.
