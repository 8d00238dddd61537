# G15. A holder whose reads of the store work and whose writes hang keeps its rank

State: partly mended

**How it showed.** [Journal 93](93-a-server-is-judged-by-its-own-progress.md) admitted it, and the simulator now stages it.

**Cause.** An object that held a server up was probed by a read.

**Mend.** In the metadata pool it is probed by a seal with epoch 0, which takes the path of a write and changes nothing. So the standby shows that it can write there too.

What is left: a path that loses only large packets, and a local store that one server has mounted read-only, answer that probe.

**Test.** `broken_paths::a_holder_whose_reads_work_and_whose_writes_hang_is_replaced_unless_all_fare_alike`. It was not staged on Ceph.
`a_holder_whose_path_to_the_store_loses_only_large_packets_is_replaced` shows what is left, and is expected to fail.

**Cost.** Not measured.

**Review.** Reading both stores' `seal` showed that epoch 0 neither creates an object nor lowers an epoch. With only the writes that carry bytes held up, a call was still waiting after 60 s. `rankfs rank fail` moves the rank by hand.
