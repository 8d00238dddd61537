# C23. A stranger's lost read lock fails the owner's writes

State: mended

**Now.** Reversed on purpose. A client that has lost something stops ([journal 160](160-a-client-that-has-lost-something-stops.md)), which fails strangers too, and for good. The case now demands that, and that nothing is shown or changed in silence. What follows is how it was mended before that.

**How it showed.** A user who could only read a file slept with a shared lock through an eviction. From then on the file's owner could not write it on that mount.

**Cause.** A lost lock failed everybody's changes to its file.

**Mend.** A lost lock fails only its own user's calls, and those through descriptors that this user opened.

**Test.** `a_lost_lock_fails_only_its_own_users_writes`, and the case `strangers_lost_lock_fails_the_owners_writes`.

**Cost.** None. The same user's other jobs on that mount are still refused, until the lock is given up.
