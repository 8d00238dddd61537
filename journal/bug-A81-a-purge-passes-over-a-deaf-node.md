# A81. A purge passes over a confined node that hears nothing

State: mended

**How it showed.** In the rank's tests. A file outside a confined client's path was deleted, and purged although the client had not answered and was not evicted. That took 612 s if only its hellos arrived.
It took 51 s if it spoke unasked, and what a mount says unasked lacks the files that are bound into a container. The client may have had the file since before it left the path.

**Cause.** The mend of [H5](bug-H5-one-session-stops-purges.md) took time for proof.

**Mend.** A purge waits for the answer of every session that the rank hears, unless that has broken the protocol. So it does for one that only appeals, as in [G1](bug-G1-a-holder-that-nobody-reaches.md).

**Test.** `censuses::no_purge_passes_over_a_correct_client_that_has_not_answered_and_the_status_names_it` among the rank's tests.

**Cost.** Such a node now holds up its rank's purges as one without limits does, and `status` names it after 90 s. A hostile confined credential can pass for one, so more of H5 is open again.
Two tests that wanted such a client passed over are unchanged, but are now expected to fail.

**Review.** From reading only. The census passes over only a confined session that is marked as having broken the protocol, and all inside its path is then kept. An answer counts only for the question that it names. Nothing was found.
Someone else saw the test fail when a purge was let go on without an answer.
