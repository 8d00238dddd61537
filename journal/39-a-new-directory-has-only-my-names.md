# A new directory has only its maker's names

**Problem.** Through a mount, 8 processes made 4,700 files a second and sent 9,400 requests. The kernel looks each name up before
it creates it, and a name that has never been asked about is in no cache. Untarring, cloning and building all do this.

**Options.**
1. Keep the directory's listing leased across the client's own changes. The client would have to apply each of them to its copy,
   exactly as the rank did, and hold every entry.
2. **Lease a weaker fact with `mkdir`:** nobody else has added a name here. The client keeps a 4-byte hash of each name that it
   *asks* to add, whatever comes of that, and any other name is absent. The rank revokes this for anyone else's addition, and
   never gives it again, so there is nothing for a writer to starve behind.

**Choice: 2,** about 60 lines. `rankfs bench mdtest --only private --target rankfs-mount --clients 8 --mounts 1` on the local store, on
a busy machine, in turn:

| | Before | After (`c19c5c7`) |
|---|---|---|
| Creates a second | 4,817, 4,489, 4,737 | 5,607, 5,907, 6,543 |
| Requests a second | 9,433, 8,317, 9,479 | 5,538, 5,671, 6,386 |

Half the requests bought only a quarter more speed, less than we expected: the look-up's trip out of the kernel is still there.

**What it costs.** The first name that another client adds waits for a revoke, or for one cache lease if the maker has just died.
And `mkdir` no longer leases the new name itself, because a safe reply has to be able to carry the rest without a read grant on the parent.

**A trap.** A client can learn the new directory's number from another rank before the reply to its own `mkdir` arrives, and send
a change there that the rank will not revoke for. So the reply also takes in the names of all changes that are still unanswered.
