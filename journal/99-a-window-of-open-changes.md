# A change that waits holds only its own place

**Problem.** A session could have 1,024 changes open, counted from the oldest that was not yet safe. One call that waited (for a dead rank, an absent
client or a lease) therefore stopped every job on the node, once 1,023 more changes had gone to that rank. The window existed to bound the results that the rank must keep.

| Option | |
|---|---|
| A much larger window | The rank would keep every result behind the waiting change. It moves the stop from 0.5 s to a minute, and multiplies the memory |
| Have the rank refuse a change that waits long, and send it again under a new number | The change loses its place among those that wait for the same thing, and one in a transaction cannot be refused |
| **Acknowledge "all below this number, except these"** | The rank forgets each result that the client has seen. The list is usually empty, and at most as long as the window |

An inode's number comes from its request's, by way of a journaled range, and a session kept only its last sixteen ranges. A change that a million others have
overtaken would have lost its range, so a range now stays while an exception needs it. A long list would also be journaled with every change,
so one with exceptions is noted only every 32 changes, or at the next renewal.

**Shares.** A user with a thousand waiting threads could still fill the window. A fixed share for each user wastes the window on a node with one. So a user
may take a place while it has fewer than three for each that is free: 768 for a user alone, 192 for the next, and so on. Queries have the same rule.
One user's jobs share that user's places, so a job with 768 calls stuck at one rank does hold up that user's other calls to it.
