# What deleting costs the others

## A remover paid a round trip for each name that someone had read
mdtest's unlinks ran at half the rate of its creates, because another client had looked at each file once. Cleaning up after a pipeline does the same.

**Options.** The rank could revoke a whole directory, but its table knows only hashes, and it cannot tell which names a client still uses.
The client can. So when eight names of one directory have been revoked that it had not used since it fetched them, it gives back every such name there,
with the files' attributes (`cea2350`). It needs no new message, and a wrong guess costs one request for each name that is wanted after all.

Unlinks by 16 clients went from 0.41 to 0.50 times the rate of creates, to 0.85 to 1.0 times ([entry 58](58-packing-connections-by-load.md) has the runs).

## Listings stepped over every temporary file there had ever been
In `pipeline` with 16 clients, listing a directory of two names took a sixth of the holders' I/O threads' time after four seconds, and
the work grows with each step: each step leaves two tombstones, which last until they reach the oldest table.

**Options.** Stopping at the directory's count of entries skips only the tombstones after the last name. A flag in each stored row, as in
RocksDB's single delete, would serve long-lived names too, but changes every format. **A row that is made and deleted in one memtable, and was known to be
absent before, now leaves nothing** (`8624287`). A name is always looked up before it is made, so the row cache knows that for free.
A test shows that a scan then steps over nothing; the gain in time was not measured apart. Names that outlive a memtable still leave tombstones.
