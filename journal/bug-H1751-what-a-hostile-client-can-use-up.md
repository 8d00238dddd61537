# H1751. A hostile client can use up room and time

State: open

**Found by** reviewers (models). It was documented in `docs/security.md`, and had no tests.

It needs a valid credential, loses no data and gives no wrong answer. Evicting the client and revoking the credential ends each. No mend was built.

| It can | Why that stays | The test that is expected to fail |
|---|---|---|
| Commit bytes past a quota | A proof. An honest client that was cut off sends the same commits, for writes that it had accepted. To refuse those loses them | `a_limit_of_bytes_binds_a_client_that_ignores_it` |
| Store objects that nothing deletes | Its Ceph key lets it write to the pool, and no rank sees that. A sweep would have to list the pool, and could not keep it from filling. That is no proof against a sweep | `an_object_under_an_id_that_was_never_reserved_is_deleted` |
| Ignore a limit on rates | A proof. Limits are by user and job, and only the client can say whose a request is. It still gets no more than its credential's turns | `a_limit_binds_a_client_that_ignores_it` |
| Use up a rank's inode numbers | Numbers are never used again, so making files does that too. Gaps in its requests' ids only make it quicker. Those could be refused, which was not tried | `a_client_uses_up_no_more_inode_numbers_than_it_sends_requests` |
| Delay others' changes to what it may change, by up to 13 s | A proof. An honest client on a slow link is as slow to confirm, and would starve if others could always pass it | `a_client_that_confirms_nothing_delays_no_other_change` |
| Get a rank moved | A proof. Most of a rank's nodes say that they cannot reach it, and honest ones would say the same | `limited_credentials_cannot_move_a_rank_at_all` |
