# H3312. `credential revoke` confirms a name that cannot exist

State: mended

**Found by** a tester, which is a model, at `425f5d2b`.

**How it showed.** `revoke lab/` with an administrator's kit said that it was revoked, and `lab` went on working.

**Cause.** The name was checked only beside the authority's key.

**Mend.** It refuses what `issue` would refuse. Without the authority's list it says that it cannot tell whether the name exists.

**Test.** `a_name_that_no_credential_can_have_is_not_said_to_be_revoked`. It fails on `425f5d2b`.
