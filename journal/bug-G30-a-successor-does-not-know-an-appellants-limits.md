# G30. After a takeover, a limited credential that only appeals stops seals for ever

State: mended

**How it showed.** In a review of [G1](bug-G1-a-holder-that-nobody-reaches.md) beside [H5](bug-H5-one-session-stops-purges.md). A read-only client appealed and never said hello to a successor, and no tree could be sealed.

**Cause.** A successor learned a session's limits only from its hello, and until then took it to have none. That used to last 45 s at most.

**Mend.** Monitors and standbys name the credential's limits when they vouch.

**Test.** In the simulator, `sealing::a_read_only_credential_that_appeals_and_never_greets_a_successor_holds_up_no_seal`, which failed before.

**Cost.** A vouching carries each limited credential once. Purges still wait for it, as they do for any client that may be honest.

**Review.** A confined client with a file of the tree open for writing appealed to a successor that it never greeted. The seal was still waiting for it after 90 s, so the vouched limits do not excuse a client that may write. By reading, it is passed over after ten minutes, as in [H5](bug-H5-one-session-stops-purges.md).
Clients are vouched for under their credential's name, so two certificates of one name would be taken to have the same limits. `rankfs credential issue` refuses a name whose file is there.
