# G2600. A link that fills at a stroke can cost a healthy holder its rank

State: open

**How it shows.** `CUT=no CLIENTS=900 RATE=1800 PACKETS=3000 QUEUE=200 scripts/bad-links` deposed a holder in 2 of 5 runs, with various settings. Calls waited up to 13 s, and then the successor served as well as its link allowed.
[On a quiet machine](592-pausing-only-for-lost-packets.md), 14 of 24 runs had a takeover, with queues of 200 and of 2,000, and calls waited up to 23 s.

**Found by.** [Mending G630](532-keeping-the-queue-out-of-the-network.md).

**Cause.** Beacons share the link. The monitors bear with a holder whose sessions are delayed, but it takes two round trips through the full link until a beacon can say so. Until then, 1.1 s of lost beacons look like a death.

**Tried.** Allowing more to a holder whose last beacons were late did not help.

**Test.** None, since it shows only in some runs of that script.
