# H5. One read-only session stops all seals and purges

State: mended

**How it showed.** It answered no census, and connected again every 20 s.

**Cause.** The time for which it had ignored the question began again with each connection.

**Mend.** That time adds up over connections, from the hello on. At 45 s of hellos and renewals, or ten minutes of any messages, the session is evicted. It used to be passed over instead, which could purge its files or seal its writes without its being told.

**Test.** `censuses::a_client_that_keeps_in_touch_and_ignores_the_census_is_evicted_and_holds_up_the_purge_only_once` among the rank's tests, and the case. That test replaces one which wanted the session to live on. Its limits are the same.

**Cost.** A client that is heard for 45 s but hears nothing itself is now evicted, if a census is under way.

**What is left.** Each new session can delay one more census. `credential revoke` ends that.
