# A2462. A keeper that is killed while it drops pages never ends

State: mended, before any release had it

**How it showed.** On Linux 6.1, one of 48 orders of kills left the first design's keeper for good, with two jobs, the connection and the loop device.

**Cause.** Its notice waited for a request that only it could answer, as in [B29](bug-B29-a-killed-mount-stays.md).

**Mend.** Pages are dropped by children that hold no device ([492](492-a-keeper-outlives-the-mount.md)).

**Test.** `no_order_of_kills_and_an_unmount_leaves_anything` found it, and `a_keeper_that_is_killed_amid_dirty_pages_ends` stages the moment. `bec01b4e` passes the first on 6.1.
