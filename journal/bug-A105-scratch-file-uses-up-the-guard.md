# A105. The refused removal of a scratch file lets a later one destroy an original

State: mended

**Now.** A client that has lost something stops ([journal 160](160-a-client-that-has-lost-something-stops.md)), so there is no refusal to use up. The case's script now gives up on its scratch file after some tries, and goes on to the removal. What follows is how it was mended before that.

**How it showed.** An eviction lost `cp data kept/copy`. The script went on with steps that made scratch files and ignored a failure to remove them, as many programs do. Then `rm data` succeeded, and left neither file.

**Cause.** The mend of [A61](bug-A61-harmless-refusal-uses-up-the-guard.md) counted the refusal of any removal as telling the job.

**Mend.** That of [A100](bug-A100-a-told-job-is-refused-again.md): a change that takes only what was made since the loss is harmless, and leaves the refusal for one that takes something older.

**Test.** The case `scratch_file_takes_the_news_of_a_lost_copy`, and A100's test.

**Cost.** None beyond A100's. A job that ignores the refusal for an older file is still [A70](bug-A70-refusals-outlast-an-eviction.md)'s cost.

**Review.** Its case passes. See that of A100.
