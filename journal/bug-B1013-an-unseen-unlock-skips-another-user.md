# B1013. On a mount that cannot see its callers, an unlock skips a child of another user

State: mended

**How it showed.** Root locked, its child wrote as a user, and root unlocked. The next holder read an empty file.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`. Its script is `nodes/unlock-skips-another-users-child-if-unseen.py`.

**Cause.** Unseen callers counted as one job for each user.

**Mend.** If either the holder or the writer is unknown, the unlock passes those writes on. If the job's mappings are unknown, it writes back all files ([340](340-what-proc-does-not-prove-is-unknown.md)).

**Test.** `an_unseen_unlock_passes_on_another_users_writes`, which fails on `938540b6`.

**Cost.** Such an unlock can wait for a stranger's file whose rank is down.
