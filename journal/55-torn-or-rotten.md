# Torn, or rotten?

**Problem.** Any bad last frame was cut as a torn tail. But every store commits an append and its length together
(`02`, `03`), so a frame within the committed length was written whole, and may have been called safe. One flipped bit
there lost its changes, with only a line in a log. A test even required that: it flipped bits in an acknowledged record
and expected the rank to go on without it.

**Options.**
1. *Never cut.* Sound on our three stores, but a store that did tear an append would then need a person after a crash.
2. *Acknowledge a frame only once another follows it.* Then the last frame is never safe, and every safe reply takes
   two round trips.
3. **Tell them apart by length.** A torn append is *short*: the committed length ends before the frame does. Rot cannot
   look like that, because the frame's length is under its header's checksum, and the committed length is kept apart
   from the bytes. So a wrong checksum, or an object with fewer bytes than were committed, stops the rank.

**One hole, closed.** After a real tear, the frame that declares it void lies inside the length that the rubble claims.
If that frame rotted while it was the last, it would pass for more rubble. So it now carries no records.

**The way out** is `rankfs journal abandon-tail`. Our first thought was to have it append the cutting frame itself. But
a holder settles an append of unknown outcome by the guard's position, which is sound only with one writer to an epoch.
So the command stores an empty object that names the segment and the exact bytes, and the next holder makes the cut
under its own fence. The object stays, as a record.

**What it costs.** Most last frames are lease renewals, and rot in one now stops the rank although nothing would be lost.
**What it cannot see:** a store that takes back a whole append together with its length.
