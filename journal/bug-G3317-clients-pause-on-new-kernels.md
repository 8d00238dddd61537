# G3317. On new kernels, clients pause though no packet is lost

State: mended

**Found by** a tester, which is a model, at `425f5d2b`.

**How it showed.** 150 clients with a round trip of 120 ms made 240 calls a second, and 600 in the control.

**Cause.** Linux has dropped UDP-Lite's lines from `/proc/net/snmp`, without which `procfs` fails. A failed reading counted as heavy loss.

**Mend.** Only TCP's lines are read. A failed reading is logged once, and changes no verdict.

**Test.** `this_kernels_counters_are_read` and `a_quiet_link_is_taken_to_lose_few_packets`. They test the new reader, and were not run against the old one.
