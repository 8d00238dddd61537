# E34. A pack that lands after its rank has retired stays for ever

State: mended

**How it showed.** One of 200 new seeds of the simulator failed with `unused objects were never deleted`. A holder froze amid a checkpoint, and its successor finished a drain. The first woke, and wrote
four packs. [Journal 137](137-packs.md) admits this. It costs only room, about one checkpoint's contents, but any seed can meet it.
Another seed showed it with no freeze: a holder was killed while the store stalled on its pack, and the store wrote that almost 4 s later, when the drain had ended.

**Cause.** A rank deletes such packs by their markers, for a week. Nobody did that for a rank that has retired.

**Mend.** The rank that answers for a retired one looks for its markers every ten minutes, and deletes their packs (`database/src/database/wards.rs`). It keeps each marker for a week, as for its own strays.
The rank map says whom it answers for, so the watch outlives a takeover and the heir's own drain. Its deletions spare what a later restore has put back.

**Test.** `a_holder_that_wakes_after_its_rank_has_retired_leaves_no_pack` in `crates/database/tests/database/packs.rs`, and
`a_pack_that_lands_after_its_rank_has_retired_is_deleted_by_the_last_heir` in `crates/sim/tests/sim/packs.rs`. Both fail without the mend.

**Cost.** An heir lists the metadata pool twice in ten minutes, where other ranks list it once. Not measured.

**Review.** By reading only. A rank retires only once its catalog is empty, which includes the packs of its snapshots, so no marker of a retired rank stands for a pack in use. A number is given again only after a restore, and an heir from before that spares all that a later generation has written or sealed. Nothing was found.
