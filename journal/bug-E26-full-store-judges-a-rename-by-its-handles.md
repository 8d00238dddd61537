# E26. A full store judges a rename by the ranks in its handles

State: mended

**How it showed.** In a full store with a snapshot, a client had a directory's handle from before its migration. A rename that moved a
file to another rank then went into the reserve, and one within a rank got ENOSPC.

**Cause.** The mend of [E23](bug-E23-migration-fills-the-reserve.md) compared the two handles. A handle stays valid when its directory moves.

**Mend.** The rename is run first, and is refused if its plan gives an inode to another rank (`rank/src/rank/changes.rs`). So a
directory, or a file that stays where it is, can now be renamed across ranks there.

**Test.** `a_full_store_judges_a_rename_by_what_it_moves_and_not_by_its_handles` in `crates/sim/tests/sim/snapshots.rs`, in which
both answers were wrong.

**Cost.** Such a refusal waits for the other rank's rows.

**Review.** By reading only. A file only ever moves away from the coordinator, so the plan counts it at the other rank, and one that it replaces does not offset that. No fault was found.
