# Leasing a quiet directory whole

**Problem.** Four queries in five of a real pipeline were for its software, which never changes. There were three reasons.
- A cold client asked for each name by itself, present or absent, and held up to three capabilities for each.
- A warm client asked again for every listing that had a subdirectory in it, since the page lacked that subdirectory's attributes.
- Every `readdir` asked for the directory's parent, which was never cached.

**Options.**

| | |
|---|---|
| Fetch the listing with attributes at the first miss, under the capabilities that exist | Rejected on paper. Two capabilities for each file, times 12,000 clients, and a revoke for each file when the tree is deleted |
| **One capability for the directory, its names and its files** | Every change already says which directory's grants cover it. It now claims that directory's topic too, in the mode that conflicts with no other change. Revoking, contention, transactions and takeovers then needed no new code |

**When.** Whoever holds a whole directory must answer before anything in it changes, and a dead holder costs that change a lease. A directory that 12,000 nodes
merely pass through must not be held by them all. So a client gets one only by listing it, or by missing four different names in it, and the rank gives one only if
it has at most 1,024 names and nothing in it has changed for a second or two. After a refusal the client waits for twice as many misses, and its own change there starts the count again.

**A wrong guess.** A client may cache only where its read grant is durable, which takes a write to the store. My first version had the request wait for that, so that one request
would always do. But `find` and `rm -r` visit each directory once, and would have paid a write to the store for each, to save nothing. I took the wait out before running it: now the first
requests in a directory are answered singly while the grant is on its way, and no read is slower than it was, but for the refused requests.

**A trap.** A link to a file that already had several names revoked its counts anyway, since that was cheaper than finding out that nobody could hold them. With the new topic
every link to a reference genome would have revoked its directory from every node. The change now looks first.

**What it does not cover.** A file belongs to the directory where it was made or last renamed to, and the counts of a file with several names are never cached. So a conda environment, whose
files are links into a package cache, still costs a request for each `stat`. Sealing is meant for that.

## Measured
`rankfs bench imports --clients 1000`, on the local store and 8 idle cores, old and new in turn, three times each. Requests are for each client, and are the reported rate times the seconds.

| | First start, during the upgrade | Second start | Seconds for both |
|---|---|---|---|
| `6c1af07`, a release build | 488 to 494 | 310 to 316 | 10.5 to 11.4 |
| Whole directories, a test build | 237 to 266 | 109 to 115 | 7.0 to 8.6 |
| **And asking at the first miss after a listing** (`82da480`), a test build | 183 to 195 | 67 to 76 | 6.1 to 6.2 |

**The second row showed what my wrong guess's mend had cost.** A first listing comes before the read grant, so it cannot be kept, and the client then missed four names before it asked again. Now one miss is enough after such a listing.
A directory that is listed, looked into once and found busy costs one more request than it did.

That is a third of the old requests, and **the goal of a fifth is missed.** I did not count where the rest go. By the workload's design, the upgrade changes the ten most popular packages all through the first start, and a directory that is
changing is not leased; and each directory that is new to a client costs two requests at least. [Journal 111](111-what-leases-and-seals-gained.md) has real programs.
