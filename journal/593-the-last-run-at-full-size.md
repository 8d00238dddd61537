# 593. The last run at full size

## The question
This was written before any machine was borrowed.

**With [fewer writes in a row](525-nobody-waits-for-anothers-link.md), [paused clients](592-pausing-only-for-lost-packets.md), [fewer packets](533-fewer-packets-and-shadow-queries.md) and [handovers for stolen cores](534-stolen-cores-and-shared-hosts.md), does every call end within 2 s at 250,000 requests a second, and what does each kind of death cost?**
Then: what do 16, 32 and 64 ranks serve when a million a second are offered, and can servers and a mount be replaced under that first load?

One machine of 32 cores serves a quarter of the rate, and its disk holds a sixteenth of the files. [A quarter of the size](535-a-quarter-of-the-size.md) had no long wait even on the old code, so it leaves the question open.

## The fewest machines that answer it
Those of [the last run](462-where-the-time-goes-at-full-size.md), so that the two compare: 32 servers of 8 cores, 21 OSDs and 3 monitors of 4, 20 generators of 6, and one machine of 4 for mounts.
Those generators were half busy at 250,000, so 20 more join them for the million alone.
