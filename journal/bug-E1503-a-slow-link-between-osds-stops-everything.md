# E1503. After `prepare-ceph`, a slow link between OSDs stops the file system

State: mended

**How it showed.** With a round trip of 1.6 s between OSDs, an `fsync` still waited after 62 s. On plain Ceph it took 15 s.

**Found by.** A tester, which is a model, by `store/a-slow-link-between-osds-stops-everything.py`.

**Cause.** The read lease of 1.5 s counts from when the primary asks, so it was over before it was granted.

**Mend.** The monitors look for `laggy` groups of our pools every 2 s. If one stays so for 8 s while all its OSDs answer pings, both pools get Ceph's 16 s back for ten minutes (`monitor/src/osds/leases.rs`). The script's `fsync` now ends after 33 s. This needs the key that a new `prepare-ceph` makes, a running monitor, and Ceph's manager, which alone knows the groups' states.

**Weighed.** A fixed lease of 6 s would make every silent OSD cost about 6 s. A lease is renewed at its half, so it would still lapse again and again at the 5 s that a slow store is allowed. A fixed 16 s would take away most of what marking down gains.

**Test.** `a_slow_link_gets_our_pool_the_long_lease_for_a_while` and `silent_osds_lengthen_no_lease`, on the model of Ceph. They need the new calls, so only the script was run on the old code.

**Cost.** A silent OSD costs up to 16 s in those ten minutes. A link that stays slow stalls calls again every ten minutes.
