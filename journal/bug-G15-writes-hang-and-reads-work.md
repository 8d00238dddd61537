# G15. A holder whose reads of the store work and whose writes hang keeps its rank

State: mended

**How it showed.** [Journal 93](93-a-server-is-judged-by-its-own-progress.md) admitted it, and the simulator now stages it.

**Cause.** An object that held a server up was probed by a read of its guard.

**Mend.** It is probed by a read of 12 KiB, which is more than a jumbo frame. In the metadata pool it is also sent a swap of that size, with a guard that no object can have. That takes the path of a write, and is refused.
So the standby shows that it can write there too. A local store that is mounted read-only fails such a swap, where it would have refused it.

**Test.** `a_holder_whose_reads_work_and_whose_writes_hang_is_replaced_unless_all_fare_alike` and `a_holder_whose_path_to_the_store_loses_only_large_packets_is_replaced` in `broken_paths`, and the case `holder_whose_store_is_read_only`. The loss of large packets was not staged on Ceph.

**Cost.** While an object hangs, each server moves up to 48 KiB a second for it, for 20 objects at most in each pool. Not measured.

**Tried and failed.** A seal with epoch 0 was the first probe. It carries no bytes, so a path that loses only large packets answered it.

**Review.** On a real Ceph, with two ranks that were writing, all three OSDs were stopped again and again for 3 s and for 6 s, then one alone, and then all with both pools over their quota. No rank moved. The case passes, and hangs with the program from before. A slow link to the store was not tried. Writes that hang in the data pool alone are not probed.
