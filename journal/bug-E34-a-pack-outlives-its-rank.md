# E34. A pack that lands after its rank has retired stays for ever

State: open

**How it showed.** One of 200 new seeds of the simulator failed with `unused objects were never deleted`. A holder froze amid a checkpoint, and its successor finished a drain. The first woke, and wrote
four packs. [Journal 137](137-packs.md) admits this. It costs only room, about one checkpoint's contents, but any seed can meet it.

**Cause.** A rank deletes such packs by their markers, for a week. Nobody does that for a rank that has retired.

**Mend.** None has been tried. The heir could take over the markers, as it does the watch for late blocks. Meanwhile delete `rank.N.pack.*` of a retired rank from the data pool, once no backup from before its drain is wanted.

**Test.** `a_holder_that_wakes_after_its_rank_has_retired_leaves_no_pack` in `crates/database/tests/database/packs.rs`, which is expected to fail.

**Cost.** None.
