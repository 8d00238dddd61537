# H5. One read-only session stops all seals and purges

State: open, after two attempts that failed. The way by a stored mark has not been built

**How it showed.** It answered no census, and connected again every 20 s.

**Cause.** The time for which it had ignored the question began again with each connection.

**Mend.** A rank cannot tell a client that will not answer from one that hears nothing, so it evicts neither. It takes such a session to hold all that it could:
- A read-only credential is not asked what it is writing.
- A client that needs tokens counts its renewals. After three without knowing that it has missed no question, it sends the tokens of what it holds, unasked. So after eight renewals and 45 s a seal passes it over.
  A purge does not ([A81](bug-A81-a-purge-passes-over-a-deaf-node.md)). One that sends eight renewals and neither that nor an answer has broken the protocol. It is passed over at once, keeps all inside its path, and is never waited for again.
- A purge waits for any credential without a path, and a seal for any without limits, since those could have anything open. `status` names the client.

The time and the count add up over connections (`rank/src/background/census.rs`).

**Test.** Among the rank's tests, `censuses::a_client_that_hears_nothing_keeps_its_session_and_whatever_it_could_have_open`, `a_confined_client_that_ignores_the_census_is_not_evicted_and_holds_up_the_purge_only_once`,
`a_seal_waits_for_a_deaf_client_only_as_far_as_that_could_be_writing` and `a_seal_finds_the_writer_that_a_deaf_client_has_named_unasked`.
Among the client's, `connections::a_confined_client_that_hears_nothing_says_unasked_what_it_holds`. And the case.

Two older tests wanted an eviction, and were replaced. Their deaf client is now confined, since no purge may pass over any other. Their upper limits are the same or lower.

**Cost.** A new message, which a limited client sends with every third renewal while its rank is slow to answer: 26 bytes or so for each open file. Not measured. While a node is heard and hears nothing, its ranks free no deleted file, and unless it has limits they seal no tree.

**What is left.** A confined credential that passes for a deaf node, by speaking unasked or by never renewing, stops its ranks' purges until it is revoked. `status` names its client. It can also delay each seal, by 45 s or until it is revoked, as can a squashed one.
By reading, one that does answer can keep removed sealed trees outside its path, and files that have moved between ranks or whose directory is on another.
To tell it from an honest node, the rank would have to remember every token that it gave. Three tests in `crates/rank/tests/server/censuses.rs` are expected to fail: `a_confined_credential_does_not_delay_a_seal_outside_its_path`,
`a_confined_client_that_only_speaks_unasked_keeps_what_it_has_a_token_for_and_no_more` and `a_confined_client_that_is_at_work_and_never_renews_has_ten_minutes_for_a_question`.

A seal used to pass over a client of which only hellos had arrived for ten minutes, and could overlook a writer: [A1105](bug-A1105-a-seal-passes-over-uncommitted-bytes.md).

**Tried and failed.** The first mend evicted the session after 45 s. That hit honest clients ([A50](bug-A50-slow-client-is-evicted-by-a-census.md), [A51](bug-A51-stuck-mount-is-evicted-by-a-census.md)), and broke the promise that only silence gets a client evicted.
The second let a purge pass over a deaf client too, which could lose its file ([its code](bug-H5-pass-over-the-deaf.patch), against the commit that took it out).

Three more were worked out on paper, and not built:
- Stop serving a deaf session, and free whatever is made after that. The credential opens a new session every few minutes, and each file is older than one of them.
- Remember each session's tokens in memory. A successor lacks them, and so does a rank once the session has listed more files than there is room for. The credential waits for the one or brings about the other. Journaling them would make each look-up a write.
- Mark each inode that has ever changed its directory or gained a name, and let a deaf session keep only those, what lies below them, and its own path. That would be sound, and would narrow the harm. But it needs a new stored field that every kind of move must set,
  one that is missed loses an open file, and it cannot judge a file whose directory has been purged first.

**Review.** A session need not be deaf to stop purges, since it can claim everything: see [A52](bug-A52-confined-credential-stops-all-purges.md) and [A53](bug-A53-a-credential-keeps-deleted-files.md).

Somebody else staged the two corners in which passing over was no proof: that is A81. A deaf node without limits still held up a purge after 700 s, and `status` named it. The counting of renewals was read for ways in which a correct client could seem to break the protocol, and one was found: [A82](bug-A82-renewals-that-waited-count-against-a-client.md).
The lower limit of 24 s in the changed test is the time of eight renewals, which is the rule that it now tests.

A later reviewer looked for a mend on paper, and built none. A sound one exists for purges, but is not small:
- An honest node that hears nothing can open nothing new once its leases are over. If it then listed, unasked, every inode that it or its kernel still has, and took no older answer afterwards, a purge could go by that list.
  That is a new rule in the client's sessions, its cache and the mount, and any inode that the list misses is a lost file.
- A node of which only hellos arrive says nothing, and a hostile one can pass for it. Then the rank must know by itself what the session could have, which takes the stored mark above, and helps only against a confined credential.

Against a hostile credential without limits there is none: it can open every file, for writing too, as in A53.
