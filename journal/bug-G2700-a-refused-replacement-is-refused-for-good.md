# G2700. A mount whose replacement was once refused can never be replaced

State: mended

**Found by** [the outside check](576-a-record-of-the-last-code.md), in an upgrade on RADOS. Release 0.2.0 has it.

**How it showed.** `rankfs mount --replace` was refused while a rank was down, as it should be. Every later try was refused too, for over three minutes and with all ranks well: "a rank has yet to store a time of access". That time was never stored, and its file still counted as open.

**Cause.** A mount that comes to rest sends its last times of access, and waits a second for the answers. The timeout cancelled the sending, which had already taken them off the queue. So they stayed unanswered, and nothing sent them again.

**Mend.** The sending runs as a task of its own, and only the wait has a timeout.

**Test.** `a_refusal_beside_a_silent_rank_does_not_last` failed 8 runs of 8 without the mend. Its first form made two reads, and failed only 2 of 4, since their times had often been sent before the request came.
