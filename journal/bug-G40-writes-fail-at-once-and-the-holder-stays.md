# G40. A holder whose writes to the local store fail at once keeps its rank

State: mended

**How it showed.** Every write, or every rename, gave EIO in one holder alone. A `mkdir` and `fsync` waited for all of 70 s, beside two sound standbys.

**Found by.** A tester of the servers, on real processes.

**Cause.** Servers probe writes by a swap that is to be refused ([G15](bug-G15-writes-hang-and-reads-work.md)). The local store refused it before it wrote anything, having only asked whether it might.

**Mend.** Before the local store turns a swap down, it writes and renames a draft. If that fails, it gives no verdict.

**Test.** The cases `holder_whose_writes_fail_at_once` and `holder_whose_renames_fail_at_once`, which failed without the mend.

**Cost.** A few system calls for each refused swap, and one fewer for any other.

**Review.** Both cases fail on the old program and pass. When every server's writes failed for 20 s, no rank moved and calls went on afterwards. A holder that alone gets ENOSPC or EDQUOT keeps its rank, since that counts as a full store. One that could neither rename nor delete lost its rank in 9 s, and left 64 drafts.

**Since then** a holder that alone gets ENOSPC loses its rank too ([G220](bug-G220-a-holder-alone-finds-no-room.md)).
