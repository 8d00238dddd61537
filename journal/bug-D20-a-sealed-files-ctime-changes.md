# D20. A sealed file's ctime differs between two reads

State: mended

**How it showed.** In seed 93200888 of the simulator's `sealing`, one of 1,500, two reads of one file in a sealed tree gave different ctimes. The file had lost a name outside the tree since the seal.

**Cause.** If some of a sealed directory's files are on a rank that is down, the client lists it in the ordinary way, and asks only for the names. But a rank leases a small, quiet directory whole even then, with its files' present attributes, and the client passed those on. Only a listing through the library showed them: a mount takes no attributes from a sealed listing.

**Mend.** Such a listing gives no attributes.

**Test.** `sealing::a_sealed_listing_that_does_without_a_dead_rank_shows_no_later_counts` in the simulator, which failed before the mend. It replaces the case that replayed the seed, since seeds shift. The seed passes too.

**Cost.** None.

**Review.** Only read. The attributes are dropped only from the listing that does without a rank, and its names stay.
