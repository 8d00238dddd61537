# G25. A name whose first address drops packets cannot be dialed by a monitor

State: mended

**How it showed.** It was found by reading the mend of [G7](bug-G7-a-dead-name-server.md). A machine may have an IPv6 address that a firewall drops, and an IPv4 address that works.

**Cause.** Each address had 3 s before the next was tried. A monitor gives up its dial to another after just that long, so the second was never reached.

**Mend.** Each address gets a head start of 250 ms, and the first to connect is used.

**Test.** `an_address_that_drops_packets_does_not_hold_up_the_next` in `net`. It was not staged with real monitors.

**Cost.** A slow first address may cost a connection to the second that is never used.

**Review.** The test fails if each address is given its whole time before the next. By reading, a server gives up its dial to a monitor after 2 s, so a name with eight dead addresses before a live one still fails. So does one whose first address takes the connection and then says nothing.
