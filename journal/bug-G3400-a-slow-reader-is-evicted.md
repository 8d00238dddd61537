# G3400. A live node that reads over a slow link is evicted

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** At 512 kbit/s, 192 jobs each read a file of 60 KB while another node waited for one of that node's locks. The node renewed every 3 s and received all the time. After 46 s it was evicted, its lock was given away, and every call on its mount gave EIO. That breaks promise 18. Eight reads at a time did no harm, and at 1 and 2 Mbit/s the silences lasted up to 37 s.

**Cause,** by reading. A holder stops reading a connection that has 256 KiB unsent (`net/src/driver/connection.rs`). `ss` showed the renewals piling up in its socket. The rank is not told, and counts that as silence (`rank/src/sessions/silence.rs`). The client hears answers, so it never appeals. One batch of queries can bring 8 MB of small files, so a share of under 1.4 Mbit/s can be enough.

**A mend to try.** Count a connection whose unsent bytes are draining as heard, or hold back only queries. Let a client appeal when its renewals go unanswered. None has been built.

**Test.** `a_node_that_reads_over_a_slow_link_keeps_its_lock` is expected to fail.
