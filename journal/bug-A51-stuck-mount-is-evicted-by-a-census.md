# A51. A census evicts a mount that cannot say what its kernel holds

State: mended

**How it showed.** By reading, and then in the client's tests. No real mount was seen to get stuck so.

**Cause.** Since the mend of [A29](bug-A29-bound-file-vanishes.md), a task of the mount answers the census. If that task was held up or had ended, the client went on renewing and never answered, which gets it evicted.

**Mend.** After 5 s the client's machine answers by itself, claims every candidate, and logs a warning.

**Test.** `connections::a_census_is_answered_although_the_machines_owner_is_stuck` among the client's tests.

**Cost.** While a mount is stuck so, its ranks free no deleted file.

**Review.** Somebody else read it for a late answer, a second question and a new connection, and found no way to a purge without proof. A census no longer evicts, so the mend now only keeps the rank's other purges going.
