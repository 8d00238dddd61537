# G21. A revoked credential's appeals still count

State: mended

**How it showed.** A standby went on reporting the appeals of a credential that had been revoked. So revoking it ended neither [G20](bug-G20-false-appeals-keep-a-rank-moving.md) nor [G22](bug-G22-false-appeals-stop-evictions.md).

**Cause.** The credential was checked only at a connection's first appeal.

**Mend.** Each count, once a second, closes the connections of revoked credentials.

**Test.** `a_standby_stops_counting_the_appeals_of_a_credential_that_is_revoked` in `crates/rank/tests/server`.

**Cost.** None known.

**Review.** On real processes, a node that held a lock appealed for 55 s and kept it. Once its credential was revoked, the lock was free in a second, and the node had no connection to the standby.
