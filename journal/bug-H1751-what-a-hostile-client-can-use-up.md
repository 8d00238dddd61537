# H1751. A hostile client can use up room and time

State: partly mended. Each part that is left has a proof or a failed attempt

**Found by** reviewers (models). It was documented in `docs/security.md`, and had no tests.

It needs a valid credential, loses no data and gives no wrong answer. Evicting the client and revoking the credential ends each.

## Mended: inode numbers
**Cause.** A number follows from its request's id, so a client that left gaps between its ids took a range of 65,536 with each request.

**Mend.** A session's ids may go only four further for each change that it has sent, beyond the window (`rank/src/sessions/requests.rs`). A successor begins at the end of the session's numbers.
A change beyond that is put off as by a busy rank, and comes nearer with each try. Ending the connection was weighed: a wrong limit would then have hung a correct client for good. Making files or sessions still uses numbers, as it must.

**Cost.** One addition and one comparison for each change, and eight bytes for each session. Not measured.

**Test.** `a_client_that_skips_ids_uses_up_no_range_of_inode_numbers` and the one after it, in `crates/rank/tests/server/deadlines.rs`. They replace one that was expected to fail, and that could not go on once a change was put off.

## Open
The tests are expected to fail. That of the delay is in `crates/rank/tests/server/deadlines.rs`, and the others are in `crates/sim/tests/sim`.

| It can | Why that stays | Test |
|---|---|---|
| Commit bytes past a quota | A proof. An honest client that was cut off sends the same commits, for writes that it had accepted. To refuse those loses them | `quotas::a_limit_of_bytes_binds_a_client_that_ignores_it` |
| Store objects that nothing deletes | The attempt below | `garbage::an_object_under_an_id_that_was_never_reserved_is_deleted`, `garbage::an_object_under_the_id_of_a_freed_block_is_deleted` |
| Ignore a limit on rates | A proof. Limits are by user and job, and only the client can say whose a request is. It still gets no more than its credential's turns | `rate_limits::a_limit_binds_a_client_that_ignores_it` |
| Delay others' changes to what it may change, by up to 13 s | A proof. An honest client on a slow link is as slow to confirm, and would starve if others could always pass it | `a_client_that_confirms_nothing_delays_no_other_change` |
| Get a rank moved | A proof. Most of a rank's nodes say that they cannot reach it, and honest ones would say the same | `unreachable::limited_credentials_cannot_move_a_rank_at_all` |

**Tried and failed: a sweep** ([the patch](bug-H1751-sweep.patch)). Every ten minutes each rank listed the data pool, and deleted the objects whose ids it had not issued. The first test then passed, and the second did not: the client need only use the id of a block that has been freed.
No rank knows which of its old ids are still in use, since files and snapshots take them to other ranks. So a whole sweep must delete for the lack of a row anywhere, and one row that is damaged or on its way then costs a user's block. Even this one trusts a counter, which a repair can only estimate.
And it would bound nothing, since by the first row the client can keep the same bytes in files.

**Cost** of those parts. None, since nothing was changed.
