# H3430. A mount that has stopped at its credential's end holds others up

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** Another node waited 42 to 46 s for such a mount's lock, and an unrelated `seal` 44 s. After a revocation neither waits. The guide says that a stopped mount holds nobody up.

**Cause,** by reading. The daemon only closes the connection (`net/src/driver/accept.rs`), so the rank sees a silent client. It expels only revoked credentials.

**A mend to try.** Expel such sessions too, but only once the monitors or the client agree. One holder's clock must not evict anybody ([H3428](bug-H3428-a-fast-holder-shuts-a-node-out.md)). None has been built.

**Test.** `a_mount_that_has_stopped_at_its_credentials_end_gives_up_its_locks` is expected to fail.
