# E3407. With Ceph's manager dead, small files fill the reserve, and nothing can be deleted

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** A job wrote 348 MiB of small files where 120 were free, with no ENOSPC and no `store_full`, and then hung. With the manager back, `rm -r` hung too, since the OSDs were past their fail-safe limit and dropped every write of the journal. That breaks promise 25.

**Cause,** by reading. Only `df` tells a rank that the store is full (`store/src/rados/mod.rs`), and without a manager Ceph's monitors answer with its last figures. Ceph does flag the pools as full, but the servers force their way past that. The other way round, a store that was full when the manager died should give ENOSPC however much is deleted.

**A mend to try.** Take the pool's `full` flag for no room, and warn while Ceph has no manager. None has been built.

**Test.** `a_full_ceph_whose_manager_is_dead_refuses_small_files` is expected to fail. It stops short of the fail-safe limit.
