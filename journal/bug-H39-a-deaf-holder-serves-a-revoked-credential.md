# H39. A holder that hears no monitor serves a revoked credential

State: mended

**How it showed.** The servers and a mount were cut off from the monitors. `credential revoke` succeeded, and 20 s later that mount overwrote another client's file.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** A server learnt of revocations only from the monitors' orders, and it serves without those for as long as it reaches the store.

**Mend.** Every server already asks after the rank map's object twice a second. While it hears no majority of the monitors it now reads that object, and takes from it the revoked credentials and nothing else (`rank/src/server/mod.rs`).
Later orders from a monitor that is behind do not take them away. It takes 2 s to miss the monitors, so a holder that is cut off just at a revocation serves that credential for up to 3 s more, and the time of one reading.

**Test.** `monitors::a_holder_that_hears_no_monitor_ends_a_revoked_credentials_session` in the simulator, and the case `revoked_mount_writes_on_while_its_holder_hears_no_monitor`.

**Cost.** Such a server reads the whole object, where it had read only its guard. Not measured.

**Review.** On real processes, the case fails on the old program and passes on the new. Servers and mounts were cut off from two or all three monitors, and from all on RADOS, and two credentials were revoked 6 s apart. Neither synced a write after its command had returned, even once the cut had healed and a holder had died. A third went on. On the old program the second wrote until the cut healed.
