# G1705. One rename that waits for a dead rank stops all its mount's renames

State: partly mended

**Found by.** It was known, and only documented.

**How it showed.** While a rename waited for a rank that was down, no job on that node could rename between two directories, on any rank.

**Cause.** The kernel has one lock for those, and holds it over both look-ups and the rename.

**Mend.** During an outage, a rename first reads its directories and names from their own ranks, while it still walks (`mount/src/ops/rehearsals.rs`).

**What is left.** A rename that has the lock when its rank falls silent. [411](411-renames-that-wait.md) shows why no mend of that keeps the answers right. Also, with no attempt yet: one that needs the dead rank only for a shadow, and any on a mount that cannot see stacks.

**Cost.** During an outage, a look at the call for each step of a path, and for each such rename two errands of the helper and up to four reads. Not measured.

**Test.** Two cases of G1705 fail without the mend. `a_rename_that_is_sent_as_its_rank_falls_silent_holds_up_no_other` is expected to fail.
