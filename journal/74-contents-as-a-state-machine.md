# File contents as a state machine in which a writer waits

**Problem.** On a healthy cluster, a job with 8,000 open outputs got about 600 corrupt files, and every `write` and `close` succeeded. A session may hold 4,096 block ids.
The request for more failed, the failure became a lost write, and the error went to a child process's `close`, whose result nobody reads. Other scripts showed appenders
and updaters that starved, torn appends, and random writes stored 480 times over. The code was async, with its bounds in constants, so the simulator had never run it
([entry 82](82-how-the-defects-in-contents-were-missed.md)). `f730dbf` replaced it. This entry supersedes most of [entry 16](16-file-contents.md).

## The shape
The machine (`client/src/contents`) sits beside the client's machine, under the same lock. It reads that machine's cache directly, because every write needs the file's
version and a cache hit should cost no turn. Its real calls come out as outputs, so the simulator records them like any others. Buffers keep the callers' own
allocations, and encryption and verification are part of a transfer, which runs on other threads. So nothing large is copied under the lock.

An operation is a plain function that stops when it must wait, and is run again from its start, as in a rank. I considered an enum of stages for each. The write alone has
five reasons to wait, and the function reads in the order in which things happen.

## Waiting for block ids without deadlock
Making the writer wait is not enough. The old commit took a whole file's writes at once, so 4,096 files that each had one block uploaded and needed a second would wait for each other for ever.

| Option | |
|---|---|
| Reserve all of a commit's ids before its first upload | Not built. A stream does not know how long it will be, and would lose its pipeline |
| Raise the bound | Not built. It only moves the failure to a larger job |
| **Commit any prefix of a file's writes** | Built. Blocks get their ids in order, and a commit takes those at the front that are stored |

A block that takes one of the scarcer half of the ids is committed as soon as it is stored, so that half always turns over. Compaction has a few ids kept back for it,
since the commits that hold the others may be waiting for it. The price is that a long write can become visible in parts. It already could, through the timer.

## Shares
One job's writes to a dead rank used to take every buffer. A fixed quota for each rank wastes memory with 16 ranks, and there is no fixed number of users. So a share, which is one user's files on one
rank, may grow only while it is smaller than what is still free. One that never drains stops at half of the pool. A rank or a user as a whole stops at two thirds,
except that a share with nothing may always take one write. Buffers, uploads and fetches all use that rule. With a rank down and its share full, a write of 1 MiB to another rank took 0.1 s, where it used to wait for the rank's return.

## Appends
An append used to name the version whose end it had used. If another client got in first, its blocks were deleted and uploaded again, so 15 MiB never beat a line every 10 ms. The rank now gives an append
its place, and the same case takes 0.2 s. A block can then lie across the end of a chunk. The chunk's row lists such blocks, and only for them does freeing look at the neighbours.

Torn lines had another cause. Through its page cache the kernel cuts a write in two where a page ends, and a commit could fall between the halves. It also kept the bytes at its own guess of their place, which is
what a reader of a shared log then saw. Holding back a piece that ends at a page's end would rest on a guess about timing. Openings with `O_APPEND` now go round the page cache, so a write of up to about 1 MiB arrives whole.

## Compaction
A writer used to rewrite a crowded chunk itself, and to start again if the file's version had changed, even through a write to other bytes. Now the change carries the extents that were read, and
the rank replaces only those that are still the same. I first meant to refuse the whole compaction if any had changed. But a program that syncs random pages changes the chunk every few milliseconds, so
it would have starved its own compactions.

A chunk has room for 256 extents, where it had 64. Past half of that, the neighbours that span the fewest bytes are joined, until a quarter is left. A unit test holds the rewriting to once over for a log, and to 10 times for endless random pages in one chunk.
In the script that showed 480 times, the mount now stores about what was written. More room would rewrite less, but each commit journals the chunk's whole list.

**A wrong guess.** With tiny bounds the simulator showed flushes that took over 20 s, where several clients appended to one log. I took that for starvation, with faster writers taking the room that a slow one had made,
and let a writer that has waited for a compaction fill the chunk twice as far (`87dbda0`). The real cause was the tiny fetches. The rule stays, since nothing else bounds that race, but no test has shown a need for it.

The client decides when to look at a chunk by counting what it has added. So a program that opens a log for each line is never ahead of the bound, and waits for one compaction in about 16 KiB of lines.
Having the rank say so in its reply would mend that, at the cost of a new kind of outcome.

## Truncation
Dropping over 4 GiB took several changes, which others could see, and a hole took a change for each 256 chunks, even where there were none. Either is now one record. The inode lists the *cut*, a chunk's row
carries the version that wrote it, and a row that is older than a cut which covers it is dead. The change deletes as many dead rows as fit in a step, and the purge deletes the rest.

## Streaming
256 MiB written with an `fsync` on one mount and read on another, in MiB a second, five runs in turn on one Ceph cluster. It was a development build on a machine with a load of 150, so only the ratio means anything.

| | Write | Read |
|---|---|---|
| rankfs | 193, 232, 239, 228, 302 | 248, 330, 370, 455, 621 |
| ceph-fuse | 156, 228, 261, 230, 236 | 241, 284, 280, 333, 397 |

## Errors, times and privileges
- An opening that has lost bytes fails every later write, flush and `fsync`. Other openings of the file hear at their next `fsync`. At first they heard only once, as on Linux, and chaos seed 13 then saw a `close` succeed after an `fsync` had failed. A program cannot tell whose bytes were lost, so now any `fsync` that fails with EIO is for good.
- A commit carries the time of the last write, and that becomes both `mtime` and `ctime`, so `close` moves neither. If the file has changed since, or the client's clock is behind, the times move on by a nanosecond. They never go back, and a write never goes unnoticed.
- The rank clears set-id bits and capabilities for every kind of write. A client used to be able to keep them by calling its write a compaction. A background compaction that would clear them is refused instead.
- The last write-back of a mapping can come after the file's last `close`, and the release that follows it is not waited for. Nothing says which write-back is the last, so each is committed before it is answered.
- `syncfs` never reaches a FUSE mount on Linux 7.3. I read the kernel's first request, and it does not offer that feature. The mount asks for it wherever it is offered.
