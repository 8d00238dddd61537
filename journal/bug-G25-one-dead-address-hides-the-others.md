# G25. A name whose first address drops packets cannot be dialed by a monitor

State: mended

**How it showed.** It was found by reading the mend of [G7](bug-G7-a-dead-name-server.md). A machine may have an IPv6 address that a firewall drops, and an IPv4 address that works.

**Cause.** Each address had 3 s before the next was tried. A monitor gives up its dial to another after just that long, so the second was never reached.

**Mend.** Each address gets a head start of 250 ms, and the first to connect is used.

**Test.** `an_address_that_drops_packets_does_not_hold_up_the_next` in `net`. It was not staged with real monitors.

**Cost.** A slow first address may cost a connection to the second that is never used.

**Review.** The test fails if each address is given its whole time before the next. By reading, a server gives up its dial to a monitor after 2 s, so a name with eight dead addresses before a live one still failed. So did one whose first address takes the connection and then says nothing.

**That rest.** A process now remembers which of a name's addresses have not completed a handshake since it last tried them, and tries those last. So one dial after another gets to them all.
Racing whole handshakes was weighed, but would multiply them in a reconnect storm. The test is `dials_go_past_addresses_that_say_nothing_and_stay_with_one_that_answers`.
