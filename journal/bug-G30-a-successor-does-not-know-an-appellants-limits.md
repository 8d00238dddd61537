# G30. After a takeover, a limited credential that only appeals stops seals and purges for ever

State: mended

**How it showed.** In a review of [G1](bug-G1-a-holder-that-nobody-reaches.md) beside [H5](bug-H5-one-session-stops-purges.md). A read-only client appealed and never said hello to a successor, and no tree could be sealed. A confined one kept every deleted file of the rank, well beyond its ten minutes.

**Cause.** A successor learned a session's limits only from its hello, and until then took it to have none. That used to last 45 s at most.

**Mend.** Monitors and standbys name the credential's limits when they vouch.

**Test.** In the simulator, `sealing::a_read_only_credential_that_appeals_and_never_greets_a_successor_holds_up_no_seal` and `unreachable::a_confined_credential_that_appeals_and_never_greets_a_successor_holds_up_its_purges_no_longer`. Both failed before.

**Cost.** A vouching carries each limited credential once. What is left of G1 now applies after a takeover too: an honest confined client is passed over after ten minutes.
