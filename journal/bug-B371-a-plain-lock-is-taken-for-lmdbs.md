# B371. A readers' and writer's lock is taken for LMDB's

State: mended

**How it showed.** Two nodes locked the first byte of `cache-lock`, now exclusively and now shared. One shared lock gave EBUSY. At `44879182` all were granted.

**Cause.** Any request for that byte exclusively counted as a database's probe, for as long as the file stayed open.

**Mend.** A request that waits is no probe, and unlocking the byte forgets one. Neither database does either. A program that tries the byte and then shares it, in a file with such a name, still looks exactly like LMDB ([journal 178](178-shared-memory-across-nodes.md)).

**Test.** The case of B371, which failed before in both its halves.

**Cost.** None.
