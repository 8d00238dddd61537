# H29. One credential makes a rank forget everybody's evictions

State: mended

**How it showed.** In the rank's tests. A client was evicted, and a read-only credential then let 70,000 sessions die. The rank no longer knew the client. By reading, that then reports each of its open changes as of unknown fate, where it could have said which were lost.

**Cause.** At either limit, on tombstones or on their results, the oldest was forgotten, whoever's it was.

**Mend.** The credential that has left the most loses its oldest (`rank/src/ledger/tombstones.rs`). Machines that share a credential can still do it to each other.

**Test.** `crowding::a_credential_that_lets_its_sessions_die_does_not_make_a_rank_forget_anothers_eviction` among the rank's tests, and one in `ledger` for the results.

**Cost.** The checkpoint's format has changed. At the limit, each eviction looks through the credentials that have tombstones. Not measured.

**Review.** Somebody else read it for counts that could drift, and found none, since nothing edits a tombstone. They found that its search could stop a rank: [C93](bug-C93-forgetting-tombstones-stops-a-rank.md), which is mended.

**Review.** Somebody else read it. A credential can push out another's oldest only while that one has more than itself, as [Security](../docs/security.md#what-is-not-protected) says. Nothing was staged.
