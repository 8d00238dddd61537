# G480. A limping holder evicts nobody

State: mended

**How it showed.** A holder ran for 80 ms in every 780. A dead node's lock had not been freed after 700 s.

**Cause.** Each tick that found the store stalled was excused from every client's silence, and the first tick after a pause always finds it so. A limping OSD did the same.

**Mend.** A stall is excused only once it has lasted 5 s, and then whole. Below that a store is only slow, by the rule that holds everywhere else.

**A wrong guess.** The first mend added up ticks that found a stall, and still waited over 60 s: every tick of that holder does, though appends succeed between them. A stall now runs from the last append.

**Test.** `a_limping_holder_frees_a_dead_nodes_lock`, which fails without it.

**Review.** By somebody else. A live node kept a lock that another wanted through 25 stalls of the journal of 4 s each, and for 130 s in which its holder ran 0.05 s in every 4.5 and the node itself 0.3 s in every 28.
