# G3406. A node with a full cache never rejoins over a slow link

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** A mount had looked at 100,000 files, and its job ran well over an uplink of 128 kbit/s. After a handover every call still waited 160 and 199 s later. At 400 kbit/s it took 73 s. That breaks promises 16 and 9.

**Cause,** by reading. The client names all its capabilities, here 2.3 MB, before `Ready`, and the rank says nothing meanwhile. After 30 s, and later up to 120, it dials again and starts over (`client/src/machine/link.rs`).

**A mend to try.** Acknowledge each part, and drop the cache after a failed attempt. None has been built.

**Test.** `a_node_with_a_full_cache_rejoins_over_a_slow_link` is expected to fail. It has 12,000 files and 32 kbit/s.
