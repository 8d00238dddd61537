# E3401. A large write over a slow link to Ceph never ends

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** Over a link of 10 Mbit/s, a `dd` of 32 MiB needs 29 s. After 120 s the mount had sent 128 MiB and replaced 13 connections, and `close` still waited. So it was with 96 MiB at 20 Mbit/s, and 256 MiB at 40. With a sync after each 4 MiB it took 29 s. That breaks promise 25.

**Cause,** by reading. A mount has up to 64 MiB of one user's blocks in flight. The probe of the old connection waits behind those, and a new connection answers at once. So the old one is retired with all its uploads (`store/src/rados/connection.rs`), every 9 s, and a block counts only if it ends within that time. With 16 OSDs or more all blocks share the link, and by arithmetic none ends below about 60 Mbit/s. Imports, restores, backups, checkpoints and cold replays use the same connection.

**A mend to try.** Keep a connection that has moved bytes during the experiment, and let a retired one finish its operations. Size what is in flight by the measured rate. None has been built.

**Test.** `a_large_write_over_a_slow_link_to_ceph_sends_each_block_once` is expected to fail.
