# I15. Chaos can come to no verdict after many kills of all the clients

State: mended

**How it showed.** Seed 156103 of [journal 156](156-an-outside-check-after-the-second-mends.md) had `lose-changes` twelve times in 50 s, among other faults. The judge gave up on one of its cells: "too many calls overlap for the search".
It judged the others and all the jobs, and found nothing wrong there. The run fails, so this hides nothing, but that cell is unjudged from then on.

**Cause.** A killed client's last change may or may not have happened. That cell had 32 such changes, and the search keeps every way in which they could have gone.

**Tried and failed.** With 66 times the work and 50 times the room, the search took six minutes and got 12 ms further.

Letting such changes expire after some later calls was not enough. While a cell's directories are locked, 30 of them can follow each other with no reply between.

**Mend.** The judge first tries two narrow searches. They try the ways that need the fewest unanswered changes first, drop the rest after 1,000 or 30,000 for each reply, and let such changes expire after 256 or 4,096 later calls.
Any order that they find is a true one, so nothing new is excused. If they find none, the whole search decides as before. So a real breach in such a cell may be reported as `Checked`, which fails the run too.

**Cost.** A cell that has a breach and an unanswered change is searched three times.

**Test.** `dozens_of_unanswered_changes_in_a_row_get_a_verdict`, and `any_number_of_unanswered_changes_gets_a_verdict_and_each_may_happen_however_late`. A new run with 13 such faults left the old judge with two cells unjudged, and the new one judged it whole in 0.4 s. The case `chaos_cannot_judge_many_dead_clients` passes, in 100 s.
The case `chaos_cannot_judge_many_dead_clients` is run by hand, and needs a quiet machine: at a load of 300 its large jobs were still working 105 s after the last fault, which fails a run.

**Review.** Somebody else read the narrow searches. They only bring a deadline forward and drop ways, and their failure decides nothing, so they accept no history that the whole search would refuse.
`a_narrow_search_finds_no_order_where_the_whole_one_finds_none` now checks that on 20,000 random histories, with bounds small enough to matter. It fails if answered changes get such a deadline too.
