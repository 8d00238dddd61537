# H5. One read-only session stops all seals and purges

State: partly mended

**How it showed.** It answered no census, and connected again every 20 s.

**Cause.** The time for which it had ignored the question began again with each connection.

**Mend.** A rank cannot tell a client that will not answer from one that hears nothing, so it evicts neither. It takes such a session to hold all that it could:
- A read-only credential is not asked what it is writing.
- A client that needs tokens counts its renewals. After three without knowing that it has missed no question, it sends the tokens of what it holds, unasked. So after eight renewals and 45 s the rank passes it over,
  and keeps those files and all that lie inside its path. One that sends eight renewals and neither that nor an answer has broken the protocol. It is passed over at once, and never waited for again.
- A purge waits for any credential without a path, and a seal for any without limits, since those could have anything open. `status` names the client.

The time and the count add up over connections (`rank/src/background/census.rs`).

**Test.** Among the rank's tests, `censuses::a_client_that_hears_nothing_keeps_its_session_and_whatever_it_could_have_open`, `a_confined_client_that_ignores_the_census_is_not_evicted_and_holds_up_the_purge_only_once`,
`a_confined_client_that_only_speaks_unasked_keeps_what_it_has_a_token_for_and_no_more`, `a_seal_waits_for_a_deaf_client_only_as_far_as_that_could_be_writing` and `a_seal_finds_the_writer_that_a_deaf_client_has_named_unasked`.
Among the client's, `connections::a_confined_client_that_hears_nothing_says_unasked_what_it_holds`. And the case.

Two older tests wanted an eviction, and were replaced. Their deaf client is now confined, since no purge may pass over any other. Their upper limits are the same or lower.

**Cost.** A new message, which a limited client sends with every third renewal while its rank is slow to answer: 26 bytes or so for each open file. Not measured. While a node without limits is heard and hears nothing, its ranks free no deleted file and seal no tree.

**What is left.** A confined credential can delay each purge and each seal, by 45 s for each question or by ten minutes if it does not renew, and a squashed one each seal. `censuses::a_confined_credential_does_not_delay_a_seal_outside_its_path` is expected to fail.
The rank would have to remember every token that it gave. `credential revoke` ends it.

Passing over is no proof in two corners, both for a confined client that hears nothing, and a file that has left its path and been deleted. One is a file that is only bound into a container, and not open. The other is
ten minutes in which the client's hellos arrive and fewer than eight of its renewals do.

**Tried and failed.** The first mend evicted the session after 45 s. That hit honest clients ([A50](bug-A50-slow-client-is-evicted-by-a-census.md), [A51](bug-A51-stuck-mount-is-evicted-by-a-census.md)), and broke the promise that only silence gets a client evicted.

**Review.** A session need not be deaf to stop purges, since it can claim everything: see [A52](bug-A52-confined-credential-stops-all-purges.md) and [A53](bug-A53-a-credential-keeps-deleted-files.md). Nobody else has attacked the present mend.
