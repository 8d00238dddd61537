# E3408. A new CRUSH rule gives jobs ENOSPC on an empty Ceph

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** Both pools were given a new rule, as the guide to racks asks. `mkdir` and `write` then got ENOSPC for 0.4 to 1 s, with 23 GiB free. That breaks promise 9.

**Cause,** by reading. Until the manager's next report, `df` gives `max_avail` 0 for a rule that was not in use. `space_of` in `store/src/rados/mod.rs` takes that for a full pool, unless the pool is empty.

**A mend to try.** Believe 0 only if Ceph flags the pool as full, and otherwise keep the last figure. [E3407](bug-E3407-a-dead-manager-hides-a-full-ceph.md) needs the same flag. None has been built.

**Test.** `a_new_crush_rule_gives_no_enospc` is expected to fail. Its first form passed, because its pools were still empty.
