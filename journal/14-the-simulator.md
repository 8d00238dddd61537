# The simulator, and how it knows that a run was right

**Problem.** The shipped machines must meet every order of crashes, pauses and late writes, 100,000 times in about ten
minutes, and something must judge each run without sharing the server's idea of what is right.

## Choosing the judge
Compared on paper; only the third was built.
1. **Replay the journals into a model, and compare the replies.** Linear time, but it trusts the server's own order, sees
   no cached read, and has no single order once there are several ranks.
2. **A linearizability search per name.** Small searches, but a rename ties names together, and "both names or neither"
   is exactly what it would cut in half.
3. **One search over the whole file system,** against a reference that shares no code with the ranks (`src/reference`).

The third is exponential in principle. It is cheap here because every result is known. Reads and refusals change nothing,
so each is placed as soon as it holds, which can never be a mistake; only concurrent successful changes branch. A state is a
vector of shared inodes with a running hash, and none is visited twice. A search that passes three million states *fails*,
so nothing goes through unchecked. None has.

What would have made it expensive is a dead client's changes, whose outcomes nobody knows. So a simulated client never
quite dies: it is stopped and cut off for 55 s, which the ranks cannot tell from death, and is then woken to read its
tombstone. That also checks that it lost exactly what it says, and `Lost::Unknown` counts as a failure.

## What the judge allows
Each of these is a place where a bug could hide, so they are listed in full. [70](70-long-outages.md#the-judges-excuses) has since narrowed most.
- A lost early change is left out, and so is what its own client read between making it and learning of the loss.
- Counts and times may lack a change that has happened and was not yet answered when the call began, if their rank had a
  transaction prepared during the call (journal/42). They may include nothing that has not happened. A file's may not
  lack one if any reply had shown one of its names by then (journal/64).
- Of the times, only an mtime that was set on purpose is compared. An early reply must equal its replay to the nanosecond.
- A name, an inode's core and its counts are three reads, since the client caches them apart.
- Any error that applies is accepted, whichever the rank checks first.
- The handle of a file that is not open may be stale 3.8 s after the file left that handle's rank. That excuse hid a bug, and is gone ([69](69-a-handle-that-cannot-expire.md), [70](70-long-outages.md)).
- A client may be evicted only after more than 40 s of faults of its own, or by an administrator. Its file locks are in
  doubt from then on. A holder may be replaced only if a fault has touched it since the cluster was last calm for 10 s.

## Aiming
A transaction lasts a few milliseconds and a run lasts many seconds, so faults at random times would mostly hit an idle
cluster. Calls come in bursts, and each fault lies in wait for the nth step of some protocol (a vote, an early reply, a
seal, a phase), then hits a node that took part. Each seed drops a random part of the calls and faults. Scripts use the same
steps exhaustively: the run is repeated for step 0, 1, 2 and so on, for every set of participants.

Taking safeguards out showed where the aim was poor. Without the lease, **2,000 seeds passed**: a stale read needs a holder
*and* a client to be left behind together for longer than a cache lease. That became a fault of its own. Now:

| Safeguard taken out | First seed that notices |
|---|---|
| `EagerSafe` | 0 |
| `NoFence` | 0 |
| `NoRevoke` | 1 |
| `NoResults` | 3 |
| `NoResolve` | 6 |
| `NoReplay` | 12 |
| `StallWithPeer` | 117 |
| `NoGrants` | 162 |
| `NoLease` | 367 |

## The recorded run
`cargo run -p rankfs-sim -- run 100000 --threads 16`, at 68a746c: **100,000 seeds passed and none failed**, in 524 s, on a
machine that was busy with other work (48 ms of processor time a seed). They made 40.8 million calls, with 3.8 million
early replies, 349,031 takeovers, 28,759 evictions and 7,012 lost changes, in 26 simulated days. All 80 rare branches
were reached, the rarest 36 times: see [the counts](14-rare-branches.txt). `... -- trace SEED` tells one seed's story.

It was the first clean run. Three full runs before it had 6, 1 and 2 failures, and three that were cut short to fix
something had 2, 0 and 6. Each failure was traced and fixed (journal/15). A seed means another run once the code changes, so
a fix was never judged by its seed passing later.

The same seeds had 3 failures at 5a28a77 (journal/15), and none at 7acfc2d, where all 82 rare branches were reached.
There are now 90, and [`chaos-runs-before-the-mends.md`](chaos-runs-before-the-mends.md) has the later runs, with their failures.

## Jobs that share a directory
A prefix grant takes a few names of one client in a row, which the usual workload seldom makes. `--jobs sharing` draws the same
clusters and kinds of fault, but each worker mostly keeps to its own files in one shared directory.

| In seeds 0 to 999 | `mixed` | `sharing` |
|---|---:|---:|
| Early replies | 37,777 | 116,243 |
| Replays under a prefix grant | 5 | 833 |
| Waits for an absent session's prefix grant | 241 | 2,603 |

Its first 20,000 seeds all passed, with 12,883 such replays. So did its first 75,000 at e9c7819.

Not simulated: sockets, TLS and message encoding, the kernel, RADOS itself, restricted credentials, and more than a few dozen
clients. Only scripts wake the balancer, since the random runs' load is too low.
