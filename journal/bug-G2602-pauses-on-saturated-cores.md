# G2602. On saturated cores, pauses make the longest calls longer

State: mended

**How it showed.** `rankfs bench kestrel --ranks 2 --clients 2400 --rate 120000 --faults 0 --seconds 6 --workers 3`, in the tests' build, with everything on five cores of a very busy machine. The two builds ran in turn:

| | Requests a second | The longest call, s |
|---|---|---|
| `ca9f7bac` | 24,200; 35,200; 36,600 | 0.91; 0.39; 0.44 |
| With [the pauses](532-keeping-the-queue-out-of-the-network.md), and other changes | 29,000; 32,800; 26,800 | 3.38; 2.60; 2.92 |

The rates differ too much to compare, but may be lower too. [On separate machines](535-a-quarter-of-the-size.md), 3,000 clients that ran flat out did not show it.

On a quiet machine of 32 cores, `kestrel` made 0.6 of the calls that it had, and its longest took 8 s and not 2.

**Found by.** Timing the mend of G630.

**Cause.** A renewal's round trip includes the threads at both ends, so a queue for the cores counts as one for the link. That queue was fair. A pause goes by the square of one client's own delay, and so is not.

**Tried.** [A patch](bug-G2602-bounding-pauses.patch) has the holder bound the pauses by twice the time in which it serves each session once. It changes no message. Its one run alone gave 18,200 a second and 2.11 s, with no run of the old code beside it.
G630's load ran once with it, on cores that it shared with another benchmark, and took 5 s longer to recover than it had. Three ranks were given away. That proves nothing either way, so it was not kept. On a quiet machine, such a bound only softened the harm.

**Mend.** Clients pause only while their holder's machine has lately had to send many packets again, and for at most twice the time in which it serves them all once ([592](592-pausing-only-for-lost-packets.md)).

**Test.** `delayed.rs` among the server's tests. All three failed without the mend. Nothing in CI tests the reading of the kernel's count, which G630's case needs.
