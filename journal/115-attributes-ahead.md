# 115. Sending a small directory's attributes ahead

**Problem.** `rankfs bench imports` should need a fifth of the 803 requests a client that it needed at `6c1af07`. [Whole directories](101-leasing-a-quiet-directory-whole.md) got it to about a third. A directory that has changed in the
last second or two is not leased whole, and the workload upgrades its most popular packages. There a client listed 12 files and then asked for each.

**Options.**

| | |
|---|---|
| At the first miss after a listing, the client lists again with attributes, as NFS and Lustre do | A listing waits for every lock in the directory, and the name that is wanted may be free. Rejected on paper |
| A request for the whole directory waits for its read grant | `du` and `rm -r` would pay a write to the store for each small directory. Journal 101 had rejected it too |
| **A rank that declines to lease a listed directory whole sends a page with attributes instead,** if it has 64 names at most and no lock is in the way | Each file is leased by itself, so a change revokes one. Built (`6bd58e2`) |

It is asked for only in a directory that the client has listed and has not changed itself. A node that polls for one name does not come to hold its neighbours.

**Measured,** in requests for each client, on the local store. With 1,000 clients these are two runs each, in turn, on 8 idle cores. With 100, which start while the whole tree is still new, one run each on a busy machine.

| | First start | Second start | 100 clients: first | Second |
|---|---|---|---|---|
| Before | 211, 211 | 85, 92 | 490 | 145 |
| After | 188, 193 | 64, 62 | 295 | 157 |

That is 32% of the old requests, and **the goal of a fifth is still missed.** By the protocol, each package that is new to a client costs three requests: its directory's attributes, a listing that comes before the read grant is durable, and the
whole directory. The two starts meet about 40 packages, which makes 120 of the 160 that the goal allows. A read grant for a subtree would make the listing the last request, and is the next thing to try.
