# A61. The refusal of a harmless change lets a later one destroy an original

State: mended

**Now.** A client that has lost something stops ([journal 160](160-a-client-that-has-lost-something-stops.md)), so there is no refusal to use up. The case's script now gives up on its scratch file after some tries, and goes on to the removal. What follows is how it was mended before that.

**How it showed.** An eviction lost `cp data kept/copy`. The script tried `touch progress` until that worked, which took 5 s, and then ran `rm data`. It exited 0, and left neither file.

**Cause.** Since the mend of [A70](bug-A70-refusals-outlast-an-eviction.md), any refusal counted as telling the job, and a new name 5 s later ended them all. An overwrite counted as harmless.

**Mend.** Changes that destroy, overwrites among them, have refusals of their own. The first is refused however late it comes, whatever else has been, unless a sync has reported the loss (`client/src/machine/losses.rs`).

**Test.** `the_refusal_of_a_harmless_change_does_not_let_a_later_one_destroy` in `client/tests/machine/syncs.rs`, and the case `progress_file_takes_the_news_of_a_lost_copy`.

**Cost.** A job can get EIO in two spells, the second long after its eviction. What a job does once it has ignored the refusal of a destroying change is still A70's cost.
Chaos excuses errors for only 10 s after an eviction, so it may report such a spell. One of two runs with `evict-by-hand` had one error that no fault explained, and its record was not kept.

**Review.** A refused removal of a scratch file could still use up the guard: [A105](bug-A105-scratch-file-uses-up-the-guard.md). The chaos error did not come back in three runs with `evict-by-hand` and 203 evictions, so it is still untraced. The judge excuses errors for only 10 s, while a first failed sync or removal comes however late, which would explain it.
