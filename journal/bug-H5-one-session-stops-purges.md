# H5. One read-only session stops all seals and purges

State: partly mended

**How it showed.** It answered no census, and connected again every 20 s.

**Cause.** The time for which it had ignored the question began again with each connection.

**Mend.** That time adds up over connections, for each question. At 45 s of being connected and sending only renewals, or ten minutes of any messages, the session is evicted. It used to be passed over instead, which could purge its files or seal its writes without its being told.

**Test.** `censuses::a_client_that_keeps_in_touch_and_ignores_the_census_is_evicted_and_holds_up_the_purge_only_once` among the rank's tests, and the case. That test replaces one which wanted the session to live on. Its limits are the same.

**Cost.** A client that is heard for 45 s but hears nothing itself is now evicted, if a census is under way.

**What is left.** Each new session can delay one more census. `credential revoke` ends that.

**Review.** The eviction also hit honest clients: see [A50](bug-A50-slow-client-is-evicted-by-a-census.md) and [A51](bug-A51-stuck-mount-is-evicted-by-a-census.md). A path that works one way for 40 s evicts nobody (`censuses::a_path_that_works_one_way_for_40_seconds_evicts_nobody`).
A client that is heard for 45 s and hears nothing still is evicted, since a rank cannot tell it from one that will not answer. And a session need not be deaf to stop purges, since it can claim everything:
see [A52](bug-A52-confined-credential-stops-all-purges.md) and [A53](bug-A53-a-credential-keeps-deleted-files.md).
