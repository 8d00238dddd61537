# 492. A keeper outlives the mount

When a mount's process died, the kernel ended the connection at once. That let its jobs go while their last changes were still on the way ([A1103](bug-A1103-a-killed-library-programs-change-lands-late.md)),
and left them cached pages that no notice could drop any more ([A1014](bug-A1014-a-job-reads-under-a-lost-lock.md)). On `bec01b4e`, a directory appeared after its killed maker had been reaped, and 1,060 pages could still be read.

## The design
A second process, started before the mount, holds two openings of `/dev/fuse`.

- **The mount's own opening.** The kernel keeps each request that has been read with the opening that read it, and no signal frees its caller. So holding this holds the jobs, and closing it fails just those requests. The keeper needs no list of them.
- **A clone.** This keeps the connection alive after that. Through it the keeper fails every new request from the death on, but for those of its sweepers.

**Sweepers** are four children that hold no device. Each mounts the file system once more, at no path: the kernel finds it by its loop device, or by the connection. So a mount that was detached, or is in other namespaces, is reached too.
They open each file by a made-up name. The keeper answers without `FOPEN_KEEP_CACHE`, so the kernel drops the pages in the sweeper's own call. A notice that waits for nothing goes before each answer, so that the kernel ignores its attributes.

The mount writes the last deadline of its open changes, and the node id of each open file, into shared memory. That is a store for each turn of the client, and a lock and a hash table's entry for each `open` and `close`. It makes no system call.
The model of [350](350-a-change-expires.md) has the keeper now, with two flaws: letting go at once, and writing the deadline after the sending. `a_keeper_makes_good_a_dead_mounts_promise` stages it in the simulator.

## What could wait for itself
| Hazard | Rule |
|---|---|
| A process that exits closes its files before the kernel drops its `/dev/fuse`, and `fuse_flush` ignores signals | The keeper gets the device only after it has been loaded, and opens nothing afterwards. The log is opened again through a directory that was opened before the mount |
| A pipe or a pidfd tells of the death only when every thread has gone, and one may be waiting for the keeper | A robust mutex in the shared memory, which the kernel frees as its thread begins to exit |
| A thread that is still running then could send one more change | The deadline is read only once the mount's files have closed, or after 1 s |
| The last process of a mount namespace unmounts before its files close, and waits for the answer | The keeper holds the namespace open, as the mount does |
| On older kernels a notice that drops pages ignores SIGKILL, and keeps the connection alive | The keeper sends none. A sweeper waits in its place, and is freed when the keeper dies |
| The mount is stuck in a notice, so its opening never closes | The keeper aborts the connection, at its end or after 5 s of sweeping. The helper does so after 44 s |
| Before 6.18, the tripwire's connection must outlast the mount's | The keeper holds the socket that keeps that order |
| The keeper has been stopped | The mount's death sends it SIGCONT |

What is left is [B29](bug-B29-a-killed-mount-stays.md)'s: on an older kernel, killing all three processes while a notice of the mount's own waits leaves nobody to abort.

## What else was weighed
| Way | Why not |
|---|---|
| A keeper that only holds the device and sleeps, as in the first trial | New callers hang meanwhile, an unmount finds the mount busy, and a mount that is stuck in its exit is never noticed |
| A `pwrite` to the keeper for each `open` | A system call on the commonest path |
| Always holding for the longest deadline | 34 s for every death. A mount with no open change now lets its callers go at once |
| Notices, sent by one of two halves that both answer, after 0.1 s of grace | This was built first, and passed on Linux 7.3. On 6.1 one of 48 orders killed both halves in a notice, and left one for good, with two jobs, the connection and the loop device |
| Answering a sweeper with a size of zero, which drops dirty pages unwritten | A job that reads just then would be told that the file had ended |
| Finding the open files in `/proc`, with no ledger | It misses those that only an overlay, a loop device or a socket holds |
| Dropping the pages before the hold | The sweep would wait for the reads that are held |
| Dropping the confirmations, which saves a trip | Both processes can be killed together |
| Having the helper be the keeper | It opens files on the mount |

## Tests
`cases/mounts/keeper.py` tries the 24 orders of killing the three processes and unmounting, each also with some stopped, beside jobs that store, read, sync and have pages dropped. It demands that every process, the connection and the loop device end.

On Linux 6.1, under emulation, none of the 48 left anything. The 630 orders with a stop for each process are a case to run by hand.

A wrong guess of the test's own: it told an order's processes by their UTS namespace's number, and the kernel gives that to another namespace as soon as one ends. So it killed a neighbour's mount, until it kept the namespace open.
