# G2601. A holder's stall looked like a full link

State: mended

**How it showed.** A holder of 95 sessions stood still once for 0.8 s, on loopback, and 69 of them said that they were delayed. They then paused for nothing. If it fell silent 2 s later, it was given up after 4.1 s and not 1.1.

**Found by.** [The attack](528-attacking-the-pauses-and-the-hints.md) on [the pauses](532-keeping-the-queue-out-of-the-network.md).

**Cause.** A renewal's round trip includes the holder's own threads, and one long trip is enough to count as a delay.

**Mend.** A holder whose timer is 100 ms overdue tells clients to discard the renewals that it answers while it catches up. And the monitors allow 4 s only to a holder that has also had a late beacon which no stall explains.
The same attack then gave no delayed session, and 1.10 s.

**Test.** `a_round_trip_in_which_the_holder_stood_still_is_no_delay` among the client's tests, and `a_holder_whose_beacons_were_punctual_is_given_up_as_soon_as_ever_whatever_its_sessions_say` among the monitors'. I saw the attack fail without the mend, but did not run these two without it.

**Cost.** On a machine that is starved of cores throughout, sessions are still delayed and beacons late, so a silent holder keeps its rank for 4 s.
