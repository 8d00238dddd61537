# G2. A standby that nobody can reach is promoted, under `healthy`

State: mended

**How it showed.** A standby's port was shut. `status` said healthy, and when the holder died that standby got the rank and served nobody.

**Cause.** Nobody ever dialed a standby's advertised address and told the monitors.

**Mend.** Holders call on the standbys ([G1](bug-G1-a-holder-that-nobody-reaches.md)). An answer counts only if it names the address that was dialed. After 12 s without one `status` warns, and
any other standby is preferred, even a cold one. If such a standby is promoted all the same, it is replaced as in G1.

**Test.** `unreachable::a_standby_that_nobody_reaches_is_reported_and_passed_over`, and the case `standby_that_nobody_reaches`.

**Cost.** As for G1. Only the first 64 standbys are called on.

**Review.** A rank's follower was cut from the clients and the other servers in five ways, and the holder killed 1, 6 or 15 s later. A change was safe within 30 s each time, and within 5 s after the longest wait. Nobody was evicted, and the other rank stayed.
