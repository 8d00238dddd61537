# E5. A lost rank map is made afresh

State: mended

**How it showed.** The object `rank-map` was lost while all daemons were down. The monitors made a first map, so an added rank's
files vanished and a revoked credential worked.

**Cause.** A monitor that had never seen a map took a missing one for a new cluster.

**Mend.** It lists the pool first. If any rank has an object there, it makes no map, and says in its log and in `status` that the
map must be restored.

**Test.** `a_lost_rank_map_is_not_made_afresh` in `crates/sim/tests/sim/lost_history.rs`.

**Cost.** One listing of an empty pool when a cluster is made.

**Review.** The case `missing_rank_map` failed on this mend. It deletes whichever of the object's two files the disk lists first, and without one of them the map is not lost but older. That was [E19](bug-E19-older-rank-map-passes-for-the-latest.md).
