# File locks: who owns one, and a table of any size

**Problem.** Tests from outside found four faults in file locks.
- With no failure at all, a sixth of the increments that three jobs made under an exclusive `flock` were lost.
- `F_SETLKW` could succeed and hold nothing, and a lock could outlive its descriptor in the C library.
- A file's locks were one row. Taking 16,384 of them took 165 s and wrote 5 GB.
- Dead clients' shared locks were dropped only when in somebody's way, so a file that is only ever read-locked ended up giving ENOLCK.

## Who owns a lock
The first two had one cause: we ended locks by the name of their *owner*, and that name is not unique in time. For `flock` and for
`F_OFD_SETLK` the kernel derives it from the address of its `struct file`. It frees that at the last `close`, gives the address to the next
`open`, and tells us of the old opening's end only afterwards, without waiting. So the old opening's end unlocked the new one's lock. The second fault was a guess
built on the same table: an owner that had been flushed during its wait was taken to be dead, although a thread had only closed a copy of the descriptor.

| Option | |
|---|---|
| Name every lock's owner by our own number for the opening | Right for `flock`, and done. Wrong for `fcntl`, whose locks belong to the process, and FUSE does not say whether a request is `F_SETLK` or `F_OFD_SETLK` |
| Remember for each owner the opening that it last used | The new opening would inherit the old one's ranges, and keep them until it closed |
| **Remember for each range the opening through which it was taken** | An opening's end drops exactly those. A process's own locks have gone by then, since every `close` drops them |

That table is now in the client library, and the mount and the C interface have none of their own. A request that has gone to the rank
runs to its end even if its caller is killed, so the table never misses a grant.

The kernel's late notice cannot be mended: an `flock` ends a moment after `close` returns, and `docs/compatibility.md` says so.

## A table of any size
Only the choice was built; the others were rejected on paper.

| Option | |
|---|---|
| Keep locks in the ledger, in memory | Simple, and an eviction could drop them at once. But every checkpoint would carry them, and they would need a way of their own to move with a file |
| Pages of 64 locks under a head row with each page's range | At 16,384 locks a change still writes about 10 KB, and interleaved owners make a test read every page |
| **Two rows for each lock: one by owner, one by range** | A change writes a few hundred bytes and seeks a few times, whatever the table's size |

Exclusive locks never overlap, so sorting them is enough. Shared ones do, and then no order puts all that touch a range side by side. The index therefore sorts by
size class first: a lock of class *n* lies within an aligned block of 2^*n* bytes, so a search in that class can start at the block of its own first byte.
A test compares 3,000 random requests, of every size, with a plain list.

Two kinds of request could still touch any number of locks.
- **One that replaces many of its owner's.** Doing it in steps would let another client in between, and a refusal would leave it half done. So beyond 256 it fails
  with ENOLCK, which POSIX allows. Unlocking must always work, and need not be atomic, so the client sends that in parts.
- **One with many dead locks in its way,** which may be a query and unable to write. It waits while a background task drops them, 64 at a time.

Each change also looks at two other locks, in turn, and drops them if their session has ended. So dead locks go faster than new ones can come.

## Measured
One run each, on 8 idle cores, with a test build and the local store. A bystander on another mount made directories on the same rank, and synced each.

| | Seconds | The bystander's slowest call |
|---|---|---|
| 12,000 shared locks on one file | 17.5 | 24 ms |
| Their holder is evicted, and another takes an exclusive lock | 10.7, most of it the cache lease | 10 ms |
| 16,384 ranges of one file | 24.5, and 4 MiB written. It was 165 s and 5 GB | 27 ms |
