# E1329. A purge that runs out of room removes files unlisted

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** On a full store beside a backup it said "2000 removed", and 3,000 names had gone.

**Cause.** Once its own removals had used up the reserve, the rank refused the command's polls, and went on with the batch.

**Mend.** The rank gives the batch up instead, and answers with its fates. The command prints those, and stops.

**Test.** `a_purge_that_runs_out_of_room_lists_what_it_has_removed`.

**Cost.** Such a purge stops early, and must be run again.
