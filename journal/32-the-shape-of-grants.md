# The shape of grants: a directory, or a prefix of its names

**Problem.** A write grant covered one directory and was exclusive, so a directory with two writers got safe replies
only. Changes in a shared directory were where CephFS beat us: 1,800 to 3,300 creates a second against 800 to 2,000.
Any wider grant is paid for when its holder dies with the server, since all that it covers is locked for 45 s.

| Option | A dead writer in a shared directory blocks | |
|---|---|---|
| 1. The whole directory, exclusive | Nothing: it has no grant there | Built. Measured at `ed0a29e`, and the only shape up to `89e1596` |
| 2. Shared, with conflicts by name | Every name, for every job: the successor cannot know which it made | On paper only |
| 3. Hash buckets of names | The same, since a writer soon needs every bucket | On paper only |
| 4. **A prefix of the names, exclusive** | Its own names and files, the listing and the directory's attributes | Built: `f93f436` |

The starting design offers 2 and 3. Option 2 also makes replays depend on each other: one session's early "exists" is
no longer true if another's early unlink is replayed first. Option 4 rests on jobs that share a directory keeping to
names of their own, such as `sample7.*`. It stays exclusive, so the argument that replays are independent stands.

**How it works** (`coherence/prefixes.rs`). A session earns the longest prefix that a new name shares with one of its
last few, unless that takes in another's grant. It has four at most in a directory. If somebody else changes a name under
one, it is dropped, and the next must be longer. An inode does not know its name, so a prefix grant also covers the
directory's files that the session itself made, which their numbers tell. Anything else gets a safe reply, as before.

**Measured** alternately on an idle 32-core machine, on RADOS, at `ed0a29e` with and without the change. That was before
the engine (38). Operations a second, three runs each:

| | Whole directory | Prefixes |
|---|---|---|
| `mdtest --only shared`, create | 2,636, 1,977, 2,484 | **18,791, 18,468, 18,755** |
| The same, unlink | 2,414, 2,008, 2,458 | **11,718, 11,454, 12,312** |
| `pipeline` | 61,326, 57,014, 59,122 | 55,891, 59,195, 65,945 |
| `dead-clients`, stall outside and inside their grants (one run) | 0.75 s, 45.2 s | 0.72 s, 45.1 s |

**Choice: 4,** which is seven times as fast at shared creates and no different elsewhere. But the last two rows cannot
show its price, because the pipeline writes in no shared directory. A simulator script does (`shared_directories.rs`):
after a sharer dies with the server, `ls` and `stat` of that directory wait 45 s, where they did not wait before
([65](65-what-still-waits-for-a-client.md) says why that cannot be shortened).
Other names can be looked up at once, and changed once the dead client's cache lease is over, after 11 s.
Names with no prefix of their own, such as random ones, gain nothing.

**What it disturbed.**
- Each topic remembered only its last undurable writer, who may see its own early changes. With two early writers, the
  second would have seen the first's through the entry count. It now also remembers the last record by anyone else.
- A session forgot its inode ranges when their requests were acknowledged. One replay's acknowledgement could then have
  put the next replay outside its grant. Ranges now go only when a new one is issued, and 16 are kept.
- Setting the directory's times does not commute with creations, so it is never early there.

**How far it is tested.** 44,000 simulator seeds passed, three in ten of them with a prefix for each client. They are a
weak check here: of four planted bugs, 1,500 seeds found one, once. The scripts found three, and one was added for the fourth.

**Not built:** read grants by subtree or bucket. They would spare the uncached first reads in a directory, but a dead
reader would then hold up changes in far more than it had read.
