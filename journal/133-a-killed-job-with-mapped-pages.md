# 133. A killed job with dirty mapped pages has to wait

**Problem.** A killed job is gone in 200 ms whatever is down, unless it has stored through a shared mapping. Then it stays until its rank and the store are back. Can the mount let it go?

**What the kernel does,** on Linux 7.3, from `/proc/PID/stack` and the requests that the mount read, with the holder stopped:

| The process | Where it waits | What the mount sees |
|---|---|---|
| Is killed | `exit_mmap`, `fuse_vma_close`, `write_inode_now`, uninterruptibly | One `WRITE`, with its pid. No interrupt |
| Calls `munmap` | The same last two, uninterruptibly | The same |
| Stores a byte, forks, and calls `munmap` after its child has been killed | `inode_wait_for_writeback`, behind the child | One `WRITE` with the parent's byte, **with the child's pid.** Nothing of the parent |

So the process goes only when the mount answers that `WRITE`. I had expected the request to have no pid at all, and for a moment it looked as if the mount could answer early whenever its sender is dying, as it does for `close`.

The third row is why it cannot. Pages belong to the file, and not to a process. Whoever unmaps first writes back everybody's, and the others wait for that same request, unseen.
An early answer would let the living parent's `munmap` return with its byte uncommitted, which breaks promise 27, and would mark that byte as a killed job's, to go beneath what others write.
A worker that is killed for its memory, while its parent maps the output, is an ordinary event.

| Option | Why not |
|---|---|
| Answer early if the sender is dying | The wrong answer above. It would also miss pages that the kernel's own flusher had sent before the kill |
| Do that only if no other process maps the file | Finding out means reading every process's `maps`, which waits for strangers' locks ([96](96-workarounds-that-watch-nobody.md)) |
| Always answer early, and promise nothing before `msync` | It gives up promise 27. And dirty pages can be gigabytes, where the mount has 192 MiB for what it has acknowledged, so with the store down a large job would still stay |
| Fail the write | It loses the living parent's byte |
| Refuse shared mappings | It breaks the programs that use them |

**Choice.** The job waits, which costs time and never an answer. With a standby that is about a second. [The guide](../docs/faults.md#a-job-that-is-killed) says what a site can do.
