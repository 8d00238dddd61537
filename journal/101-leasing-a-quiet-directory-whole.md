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
