# A1330. Making a file smaller in a full quota empties it

State: mended

**Found by.** A tester, which was a model, on real processes: `site/shrinking-a-file-in-a-full-quota-empties-it.py`.

**How it showed.** `sort -u -o f f` cut the file, which emptied the quota, and its write got EDQUOT.

**Cause.** The client refused by a list of full accounts that the rank renewed only at its next tick.

**Mend.** Before it refuses a write, the client asks the file's rank, which sends its news ahead of the answer. It then looks at the file's owner and trees afresh. Room that is made on another rank still takes up to 0.5 s to be known.

**Cost.** A refused write takes a trip to the rank.

**Test.** `a_write_gets_the_room_that_its_job_has_just_made`.
