# 341. No change goes past a silent storer

## The problem
A recall of pages lapsed after a second. A kernel serves mapped pages without its mount, so on a node that was paused or cut off, a store could then meet an old page. If it put back the value that was there, the write-back saw no store ([B24](bug-B24-a-store-of-a-stale-value-is-lost.md)). The same lapse tore long appends ([B12](bug-B12-long-appends-are-torn.md)), and left a size that was too large ([B380](bug-B380-a-read-that-waits-in-vain-shows-zeros.md)).

## The invariant
When a change has been answered, no *storer* has an older page, unless it has been silent for 45 s or has itself let the change pass. A storer is a node that has pages of a file which is open for reading and writing, or that guards an append.
`sim/tests/sim/page_leases.rs` checks that through pauses, cuts and broken connections, and the planted breach `StorerIsPassed` shows that it can fail.

## Options
| | Why, or why not |
|---|---|
| Wait for every silent reader | A dead `tail -f` would stop its log for 45 s, and a read-only credential any writer |
| Never lapse for a storer | Two live nodes can wait for each other's pages or locks. The lapse ends such circles, and they would last 45 s |
| A hidden lock, which is a row | It would outlast a takeover and a move. But each `O_RDWR` opening would wait for the journal twice, and losing a lock stops a client. Not built |
| **A mark on the lease, which a live storer takes off by itself** | Chosen |

A storer that has had 0.8 s and still has the pages says that the recall may lapse, so no wait between live nodes is longer than it was. It counts that time in eight looks, or a pause of its own would use all of it up. The rank takes the mark only from a credential that could write the file.

## Cost
Two more messages for each such file, which nobody waits for. In the simulator, the first change beside a dead storer waits until that has been silent for 45 s, and each further file costs a second. New readers of the file wait behind that change, and so does a link, rename or move of it across ranks. Such a rename holds up others on its node ([C1037](bug-C1037-a-rename-behind-a-silent-storer-holds-up-its-node.md)).

## What is left
- A storer that is silent for over 45 s, or through a takeover: the mark is in memory, and a successor waits 0.53 s for hellos.
- A live storer that lets a change pass, since it is writing that file back or has GiB of it to drop. The changer's `fsync` could wait for that sweep. But it holds its file's lock meanwhile, which the other node's truncation needs, and the lapse that ends that circle gives zeros. Not built.
- The moment between a first page and the mark's arrival.
- Before Linux 6.16, a killed job's pages that are already on their way to its mount.
