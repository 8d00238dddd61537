# I2684. A seed in which a stale error spoils an opening

State: open

**How it shows.** `rankfs-sim trace 700028 --jobs contents` ends with "a stale error has spoilt an opening": an `fsync` gives EIO, and so does every later write and sync of that opening. The judge finds no fault since the opening that explains it.
It was the one failure among 150 new seeds of each of the 21 workloads.

**Cause.** Not traced. It may be the client's or the judge's. The client gives errors, and claims no success.

**Test.** That seed, by hand.
