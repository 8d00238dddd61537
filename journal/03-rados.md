# RADOS: the guard, a full pool, and a silent OSD

All figures are from one shared 32-core machine, with three OSDs on files, three copies and cephx on.

## The guard is two attributes
An append is one transaction at the OSD: compare the epoch, compare the position, write, set the position. One
attribute for both would save a comparison, but a seal would have to read it first, and could lose to a busy
appender for ever. With two, a seal is one blind write. The C API compares text, so the numbers have 20 digits.

Median of 500 appends, one at a time (`examples/append_latency.rs`):

| OSD settings | Machine | 100 B | 4,000 B | 100 kB |
|---|---|---|---|---|
| As shipped | quiet | 2.7 ms | 2.5 ms | 2.9 ms |
| As shipped | busy | 2.7, 4.0, 2.7 | 3.6, 5.2, 3.4 | 4.4, 3.5, 6.4 |
| Small writes deferred to BlueStore's log | busy | 2.9, 2.5, 2.4 | 3.2, 2.9, 2.4 | 4.4, 4.1, 3.9 |
| Logging and op tracking off | busy | 3.0, 2.7, 2.7 | 3.3, 3.2, 3.3 | 4.2, 3.6, 3.4 |

Ceph's own unguarded 4 KiB write (`rados bench -t 1`, busy) averaged 3.6 to 4.7 ms, and was never below 1.9. So
the time is Ceph's replication, not the guard or the binding, and a batch of 100 kB costs little more than one record.
Aligned 4 KiB appends beat 4,000-byte ones by about 0.2 ms but not 100-byte ones, so frames are not padded.
Deferred writes may gain a few tenths of a millisecond, but
one run of three had a p99 of 150 ms, and the noise is as large as the gain. Neither setting is shipped.

## Traps in librados
- **Its asynchronous calls block** once 1,024 operations or 100 MB are in flight. In a paused store that would freeze
  the threads that send beacons, and get a healthy server deposed. We turn its limits off, and wait on our own.
- **A write to a full pool waits for ever.** With the `FULL_TRY` flag it fails if it needs space, while seals and
  deletes go through.
- **A new pool reports no free space** until the manager has measured it. A test caught that; it is now an error.
- **Closing a connection races its callbacks.** So a process keeps one for each login and pool until it exits,
  which also lets thousands of clients in one process share it.

## A silent OSD
Longest append of a single journal when each OSD in turn gets SIGSTOP (`examples/silent_osd.rs`):

| Settings | Stall in seconds |
|---|---|
| Ceph's defaults | 25.0, 30.7, 29.5 |
| `deploy/ceph/fast-failover.conf` alone | 6.2, **14.8**, 6.8 |
| That, and the client asks for the map after 0.5 s | 5.8, 6.6, 7.3; and on a busy machine 7.3, 6.9, 7.7, 7.1, 7.1, 6.6, 6.2, 6.7, 6.9 |

**The wrong guess** was that heartbeats are the whole story. Ceph does not push its map to clients. They learn it
from replies, and a journal whose primary is the silent OSD gets none: librados asks only when an operation is 10 s
old, and looks every 5 s. A benchmark that writes many objects hides this. The client's half is built into
`RadosStore`, so it needs no configuration. With it, and shorter back-offs, our RADOS test, which restarts the whole cluster
under a connected client, went from 60 s to 20 s.

**False alarms.** We confined the whole cluster to two cores, with 32 spinning processes and 64 writes in flight,
for eight minutes. With the grace at 5 s, no OSD reported a missed heartbeat, and the slowest write took 0.6 s.
The same held with a grace of 2 s, so there is a margin against CPU load. We ship 5 s because real disks and
networks pause in ways that this did not try, and the fragment applies to every pool of the cluster.

**Not measured:** a silent machine that also holds one of Ceph's monitors, and a real network.
