# G2740. At full size, a holder's link overflows for seconds at a time

State: open

**How it shows.** At 250,000 requests a second from 12,000 clients, with no fault, one call in 7,100 took over 2 s, and the longest 6.6 s. With a million offered, 60 ranks on 32 machines served less than 32 did, and a call took 31 s. No answer was wrong.

**Found by.** [The last run at full size](593-the-last-run-at-full-size.md).

**Cause.** In 26 of the 27 episodes, the only cause that showed was that some holder's machine was sending 3 to 31% of its packets again. Those machines' links were tunnels that shared their cores, and had little room to spare.
Once the balancer has split the busy subtrees, nearly every client has a session with every rank, so renewals and shadow queries grow with clients times ranks. What sets each burst off was not traced, though many came with stolen cores.

**Tried.** [Pauses](532-keeping-the-queue-out-of-the-network.md), which end each burst within seconds, [fewer packets](533-fewer-packets-and-shadow-queries.md), and [handovers for stolen cores](534-stolen-cores-and-shared-hosts.md). The run had all three.

**Test.** None, since it takes separate machines. `scripts/site` repeats the run.
