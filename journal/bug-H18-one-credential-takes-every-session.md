# H18. One credential can take all of a rank's sessions

State: mended

**How it showed.** In the rank's tests. A read-only credential with no path opened 65,536 sessions, and no other client could get one.

**Cause.** Its share of memory has room for more sessions than the rank has.

**Mend.** A credential gets a session only while it has fewer than three for each place that is still free.

**Test.** `crowding::a_credential_that_opens_all_the_sessions_that_it_can_leaves_room_for_others` among the rank's tests.

**Cost.** Nodes that share one credential can have 49,152 sessions at a rank, where they could have 65,536.

**Review.** Somebody else read the mend. The limit applies only to new sessions, so it refuses nobody who comes back after a takeover, and it takes no notice of addresses. 12,000 nodes with one credential have four sessions each at a rank.
