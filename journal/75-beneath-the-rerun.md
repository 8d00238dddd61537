# A killed job's last commit goes beneath its rerun

**Problem.** A scheduler kills a job and runs it again on another node. The first node still holds writes that it has acknowledged, and commits them when its rank or the store comes back.
In a test, 700,000 bytes of a first attempt landed on the second attempt's synced result. Dropping those writes is no answer: if there is no rerun, they are the job's log. And wall clocks may jump,
so they cannot say which write came first.

| Option | What is wrong with it |
|---|---|
| Keep the killed process until its writes are committed | It must be gone in a second, whatever is down |
| Flag the commit as late, once its writer is killed | The commit may already be on its way, to a rank that is down, when the kill comes |
| Let every commit go beneath what it has not seen | The rerun has not seen the first job's commit either. Whichever came first would win |
| **Refuse a commit that was overtaken, and let its client decide then** | Built. It costs two more trips, and only when two clients have changed the same bytes |

The first three were rejected on paper, each by the case that is given.

**How it works.** Every write checks the file's version, which is a cache hit unless somebody else has changed the file. A commit says which version its writer last knew of. If another client has since
changed the same bytes, or truncated them away, the rank refuses it. If the writer is still there, its `close` has not returned, so going on top is a legal order, and the commit is sent again with the newer version.
If the writer has gone, the version stays as it was when the mount let the process go, which is before any rerun can have begun. The rank then lays the commit only where nothing later lies.

A truncation or a hole has not been acknowledged while it waits, so it need not be kept. It names the version that it is meant for, and is sent again only if its caller is still there.

**What the rank remembers.** I first meant to put a version in each extent. Compaction would then have to give one version to bytes of many, and either choice breaks a promise: the newest drops
acknowledged bytes that nobody overwrote, and the oldest lets them land on later ones. So each chunk has a list of changed ranges beside its extents, and the inode has one of truncations and large holes. They hold 128 and 8 entries, though the first has [since grown](bug-A140-a-killed-jobs-records-are-dropped.md).
Beyond that the oldest neighbours are taken as one, which can hide more of a late write, and never less.

## What the simulator found
The first version (`f730dbf`) failed about one seed in a hundred, all around killed jobs. `87dbda0` mended the first two of these, and the next commit to the machine the third.
- **A kill made all of the file's writes on that client late,** a live job's too, because buffers mixed the bytes of all openings. That job's flush then succeeded with its bytes beneath older ones. Each opening now has buffers of its own.
- **A late write went beneath its own client's earlier changes.** I had allowed for one such change, the commit in flight. An abandoned truncation and a late append were two more. The lists now say which client made each change, and no client overtakes itself, except by a truncation or a hole that came after other changes ([81](81-contents-in-the-simulator.md#one-seed-in-4000)).
- **`stat` showed the end of a late write** that the rank was about to drop beneath a truncation. It now waits for that commit, if the file has changed since.
- **An older write carried a late one over the rerun,** in two seeds of a thousand. A live job and then a killed one had written the same bytes on one client. The live write was resent on top of the rerun's, and the late one then found only its own client's change there.
  Cutting those bytes out of the live write would let its flush return before they were visible. So a commit lists the ranges that late writes have superseded, and there it goes beneath too (`4fe2b7e`).
- **A version that an eviction took back** was given out again to the rerun, and a late write believed that it had seen it. The same commit lowers what late writes have seen when that happens.
- **If the rerun is killed too** before either has committed, both have seen the same version, and either may end on top. Nothing but a clock could order them, so this is a documented limit.

## Other limits
- A live writer that is overtaken 16 times in a row sends its change with no condition, so that a hot byte cannot starve it, and a busy log can still be truncated. The rank is answering by then. If it stopped just then, and the job was killed, that change could land on top.
- A killed job's appends are kept at the end of the file, after its rerun's, unless the rerun truncated the file.
- Checking the version makes a write wait once its rank has been down for longer than the cache lease. Before, it waited only when the buffers were full.
