# G3416. An upgrade overlooks a paused standby, and `prepare` can let every server go

State: open

**Found by** a tester, which is a model ([549](549-a-second-look-at-rolling-upgrades.md)).

**How it showed.** `upgrade finish` did not know of an old standby that was paused, which then exited on its return. And `upgrade prepare` for all four servers at once let all four go, while two held ranks. Both went into the guide at the time.

**Cause,** by reading. The monitors forget a standby that is silent, and the commands keep no state. So nothing records that a server exists, or that it has been let go and must get no rank.

**A mend to try.** Have the monitors keep each server's name and level until an administrator removes it, and a mark on one that is prepared until it has restarted. None has been built.

**Test.** `an_upgrade_does_not_overlook_a_paused_standby` and `prepare_does_not_let_every_server_go_at_once` are expected to fail. The first looks at the list of daemons, since `finish` itself needs the previous release.
