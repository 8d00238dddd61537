# The kernel caches no names

**Problem.** With timeouts of zero, each component of a path is a trip out of the kernel. A `stat` nine levels down is ten
trips, however well the client's cache does, and a file system that does nothing is not much faster than ours.

**Ways to make the kernel forget,** on Linux 7.3:
1. *Invalidate or expire the entry.* Either takes the directory's lock, which a local `rename` may hold while it waits for
   another mount's revoke, which waits for us. Expiring also loses a race: a thread that was already answered sets its timeout
   afterwards, under no lock. Rejected from the kernel's source, and not built.
2. *Raise the epoch.* No lock and no race, and we expected it to win. But an entry of an old epoch is dropped, not revalidated. Tried on a
   toy file system with ten epochs a second: a tmpfs mounted inside it was **detached**, and `getcwd` **failed** 806 times in
   3.9 million. Any node's `mv` would break every other node's jobs.
3. *Tell it nothing.* Lend a name for 20 ms, and hold back the answer to a revoke until that is over. It needs no lock and no recent kernel.
   **Built** (6ae4972). Three details: the kernel checks no permission for a cached name, so only names in directories that everyone
   may search are lent; the 20 ms start when the asking thread next runs, so they are counted from its next request; and a directory
   is lent only after 256 look-ups, or `rm -r` would wait for each one. A test fails if the wait is taken out.

**Measured.** mdtest with 8 processes in a directory each, through one mount; and one process that stats present and absent names
nine levels down. One RADOS cluster with three copies under rankfs and CephFS 16.2. Three rounds, in turn, on 32 cores with **a load
average of 65 to 77** from other work, so only the ratios mean much. Thousands a second:

| | create | stat | open | unlink | deep stat |
|---|---|---|---|---|---|
| ceph-fuse | 1.5, 1.8, 1.8 | 4.7, 4.2, 5.3 | 3.6, 3.6, 4.4 | 1.3, 1.5, 1.5 | 1.7, 3.1, 3.0 |
| rankfs | 5.0, 5.3, 5.1 | 29.9, 29.5, 27.0 | 24.0, 25.6, 22.4 | 6.3, 7.7, 8.3 | 7.3, 8.3, 11.0 |
| rankfs, lending | 4.3, 4.9, 6.0 | 51.9, 54.1, 77.2 | 44.4, 40.0, 45.3 | 8.9, 11.8, 12.1 | 53.3, 41.5, 38.5 |
| does nothing (`examples/nothing.rs`), uncached | 20.2, 20.7, 23.3 | 22.3, 30.4, 30.3 | 24.8, 28.0, 26.1 | 31.9, 31.3, 28.5 | 15.4, 13.1, 16.8 |

By medians, rankfs is 2.9 times ceph-fuse in creates, 6.3 in stats and 5.1 in unlinks, and has 25%, 97% and 24% of the rate of
doing nothing. Lending nearly doubles stats, makes deep ones 5 times as fast, and does nothing for creates.

`rankfs bench pipeline --target posix:A,B --clients 8 --rate 0 --seconds 5`, on two mounts, in thousands of calls a second: ceph-fuse 3.5,
2.3, 2.8; rankfs 10.1, 4.7, 5.2; lending 7.5, 4.5, 7.8. That is about twice ceph-fuse, and lending is lost in the noise.

**The aim of 5 times ceph-fuse is missed for creates and for the pipeline.** A create through a mount is two round trips to the rank,
because the kernel first looks the name up. [Entry 39](39-a-new-directory-has-only-my-names.md) later took that away
in directories that the client made. The number of threads is not the limit: 1 or 4 for the sockets and 2, 4 or 8 for the
kernel were all within the noise.

**Choice: no kernel caching, although lending is faster.** Every timeout that FUSE takes is relative, and starts when the
kernel takes the reply in. If the mount is paused between deciding to lend and replying, or the machine is suspended, the kernel can
use a name for 20 ms after our lease has ended. The same goes for a thread that does not run for a second after its answer. Invalidation
has the same hole, since a paused mount invalidates nothing. That is a second timing assumption, and the promise that no read is stale allows only
one. Lending was an option for a while, and `e9629de` is the last word on it; it was removed so that no setting weakens a promise.

## A second look
Look-ups are half of a real job's trips, so we tried again, on paper, to cache directories' entries with no second timing assumption. Almost every call ends in a request to
us. The mount could then check the directories above against its own cache, and answer `ESTALE` to make the kernel walk again. But
`fstat` of an open directory looks just like the end of a path and is not retried, and `O_PATH` or a `..` leaves no request that shows the stale step.
The hole gets smaller and stays. [Entry 47](47-a-wake-up-costs-more-than-a-request.md) makes the trips cheaper instead, and the present figures are in
[the benchmarks](330-benchmark-runs-up-to-5a48fb40.md#through-mounts).
