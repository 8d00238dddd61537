# File contents: one buffer, one commit, and appends that move

**Problem.** Blocks are immutable and become visible by one `Write`. The starting design stops there. It does not say
what a `stat` shows meanwhile, what happens when two nodes append to one log, or what a chunk does when it has been
written in too many pieces.

**Where writes wait.** The kernel's write-back cache was the obvious place, and would save a trip out of the kernel for
each small `write`. It is ruled out by what it does to attributes: with it the kernel keeps its own size and time for
every regular file and ignores ours, so another node's append is never seen. The buffer is therefore the client's, and the
C interface shares it. A chunk is uploaded as soon as a stream passes its end, and the commit waits only for the last few.

There are two budgets, 128 MiB of buffers and 64 MiB of uploads. With a single one, a writer that is merely faster than
the store looks like a shortage, the shortage makes every file commit, and the commit drains the pipeline.

**`stat` on a file with buffered writes.** NFS commits first, which is exact and simple, but costs a write to the store
for each `fstat` of a growing file. We lay the buffered size and time over the rank's answer instead, and send that same
time with the commit, so `mtime` is the same before and after `close`. `setattr`, `rename`, `link` and locks do commit first:
otherwise `cp -p` loses its time, and a file that is renamed before it is closed appears empty.

**Appends.** Taking the kernel's offset loses lines whenever two nodes append to one file, as on NFS, and job scripts do
that all the time with `>>`. So appended bytes have no offset until the commit, which names the version whose end it
used and moves along if another write got in first. The price is that appended data is not uploaded until its commit, at most
16 MiB at a time. Blocks that lose the race are deleted and their ids used again, or a busy log would use up the
session's reservation.

**Fragmented chunks.** Rewriting the whole chunk as one block, as first planned, rewrites a log that grows by 4 KiB at a time
512 times over on average (by arithmetic). Only the end of the chunk is rewritten instead: leading blocks that outweigh all
that follows are spared, so block sizes double like the digits of a counter. A test holds that to 6 times. Scattered
writes degenerate to the whole chunk, as before.

**Losing writes.** Each file counts its failures and each opening remembers the count that it has reported, so every `close`
or `fsync` hears of a failure once, including one in the background. Early replies are kept until they settle. A client that
was evicted while it held a lock on a file refuses all writes to it until it lets go, since someone else may have the lock.
What cannot be reported at `close` is an early reply that is lost afterwards: only `fsync` waits for that.

**`fsync` waits for one rank,** the file's. A sync of the whole client would make a job wait for a takeover elsewhere.

## An fsync that succeeded after its write had failed
A test of a full store failed once: `fsync` said that all was well. A failure was reported once to each opening, and every `close` of a
copy of the descriptor flushes, as when another thread starts a program. That close took the error, and nobody looks at its result.
`fsync` now keeps a count of its own.
