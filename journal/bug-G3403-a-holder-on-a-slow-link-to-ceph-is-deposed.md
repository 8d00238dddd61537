# G3403. A holder on a slow link to Ceph is deposed again and again

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** A holder and its standby shared one link of 6 Mbit/s to Ceph, and one job wrote files of 50 KB. The rank moved three times in 200 s, because "the holder alone could not reach the store", and appends waited 28 s. That breaks promise 19. At 20 Mbit/s, with a lighter job, nothing moved.

**Cause,** by reading. The holder's probes share its connections with the journal and the checkpoint, and count as lost after 4 s (`rank/src/server/probe.rs`). The idle standby's do not wait, so it always looks better (`monitor/src/plan/takeover.rs`). This cause has no rule against going back.

**A mend to try.** Probe on a connection of its own, and do not call a holder stranded while its operations complete. None has been built.

**Test.** `a_holder_keeps_its_rank_if_its_standby_shares_its_slow_link_to_ceph` is expected to fail. Its link has 3 Mbit/s, so that the first move comes sooner.
