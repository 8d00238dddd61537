# A82. Renewals that waited through a takeover can count against a confined client

State: mended

**How it showed.** By reading. A server answers the renewals of a connection that waits for its rank, and the client takes that to show that it has missed no census, so it says nothing unasked. The rank was later given them all.
If a census began just between two slices of them, eight would mark the client as having broken the protocol. No purge or seal would wait for that session again.

**Cause.** The mend of [H5](bug-H5-one-session-stops-purges.md) took every answer to a renewal for the rank's own.

**Mend.** A waiting connection keeps only the last of its renewals.

**Test.** `the_rank_hears_only_the_last_of_the_renewals_that_were_answered_for_it` among the rank's tests. The loss of a file was not staged.

**Cost.** None known.

**Review.** Renewals were joined only if no other message lay between them, but a client gives capabilities back before its welcome too. With those between, the test failed. The reviewer mended that.

**Review** of that change, by reading only. It can drop the renewal between two unasked lists of what is held. The last list is still followed by one, and the rank adds lists up, so it claims no less. The search passes each message once.
