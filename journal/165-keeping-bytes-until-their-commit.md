# 165. Keeping bytes until their commit is answered

## The problem
A block belongs to the session that reserved its id, and the rank deletes it if that ends first. The client let go of a piece's bytes as soon as they were stored. So an eviction with no server fault
lost all that was uploaded and not committed ([A222](bug-A222-eviction-loses-uploaded-bytes.md)). Now that [a loss stops a client](160-a-client-that-has-lost-something-stops.md), that would stop every node that streams output.

| Option | Verdict |
|---|---|
| Let a new session adopt the old one's blocks | On paper. The collector could then delete nothing at an eviction, and a dead client's blocks would need another bound |
| Read the blocks back, and upload them again | On paper. They may be gone by the time that the client hears |
| Commit each piece at once | On paper. A request for each 4 MiB, and still a window |
| **Keep the bytes, and upload them again** | Chosen |

## How it works
A piece is charged to the buffers until its commit's first answer. If its session has ended, it and all later pieces give up their blocks and wait for new ids. A commit that the rank's tombstone lists as never
applied is built again. One whose fate is unknown is not, since an append would land twice: the client stops. An early answer that is taken back stops it too, so nothing need be kept for that.

Stored pieces were committed only every 5 s or 128 MiB, and one user may buffer 96 MiB on a rank. So a writer that waits for memory now has the stored pieces committed, once they are a quarter of its share.

## What it costs
`dd bs=1M count=2048 conv=fsync` through a mount, on the local store in memory, with debug builds on four cores. Two runs of each, in turn. The machine's load was 50, so the times show only that nothing collapsed.

| | Before | After |
|---|---|---|
| Requests to the rank | 44, 42 | 39, 41 |
| The mount's peak memory, MB | 129, 125 | 225, 225 |
| Its processor time, s | 3.47, 3.42 | 3.29, 3.52 |
| GB/s | 1.5, 1.6 | 1.8, 1.5 |

The bound on memory is the same, but a streaming writer now reaches it. It also stalls after 96 MiB while its rank is down, where it used to go on until its block ids ran out. That was not measured.
In return, reading one's own uncommitted bytes needs no fetch.

## How it was checked
The simulator's judge no longer lets an eviction excuse anything unless the client stopped, and catches the breach `StrandedBlocksAreLost`. The first form of the real case passed on the old program too:
its `client evict` was a child of the writer, and closing the inherited descriptor committed the file.
