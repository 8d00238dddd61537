# E3310. Two first quotas at once bind nobody

State: mended

**Found by** a tester, which is a model, at `425f5d2b`.

**How it showed.** 3 of 12 pairs left a confirmed limit that counted no file.

**Cause.** Each command opened an id and marked the top. If the older mark landed last, the newer command still ended that id.

**Mend.** The rank refuses a mark below the top's present one, and a command that has lost a race starts over. `check` does not yet notice a tree that an earlier release has left so: `quota recount` mends one.

**Test.** `first_quotas_that_are_set_at_once_all_bind`. It fails on `425f5d2b`, in the run that was made because commands were refused.
