# A2785. Two backups ask for the same snapshot

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** Of 60 backups that were started four folders at a time, 5 failed with "there is a snapshot already". Two lines of a crontab can do that.
By the code, the loser's folder had noted that name as its own, so its next backup would remove the winner's snapshot. A backup of only the metadata loses its contents with that.

**Cause.** The name was the time in milliseconds, and commands that start together wait for the same answers.

**Mend.** It is in nanoseconds.

**Test.** The case of A2785.
