# I15. Chaos can come to no verdict after many kills of all the clients

State: open

**How it showed.** Seed 156103 of [journal 156](156-an-outside-check-after-the-second-mends.md) had `lose-changes` twelve times in 50 s, among other faults. The judge gave up on one of its cells: "too many calls overlap for the search".
It judged the others and all the jobs, and found nothing wrong there. The run fails, so this hides nothing, but that cell is unjudged from then on.

**Cause.** A killed client's last change may or may not have happened. That cell had 32 such changes, and the search keeps every way in which they could have gone.

**Tried and failed.** With 66 times the work and 50 times the room, the search took six minutes and got 12 ms further.

**Test.** The case `chaos_cannot_judge_many_dead_clients`, which is expected to fail, needs luck, and is run by hand. With `--overlap 1 --faults lose-changes`, seed 156109 was judged whole.
