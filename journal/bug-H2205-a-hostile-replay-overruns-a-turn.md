# H2205. A hostile client can make one of a rank's turns too long

State: mended in the simulator's check. The rank was right

**Found by.** The simulator, in seed 60002837 of `--jobs hostile`, one of 5,000 ([448](448-the-last-checks.md)). `52e42752` fails that seed too. `938540b6` passes it, but deals it differently, so whether it is a regression is not known.

**How it showed.** A turn did 550 units of work, more than the bounds of a turn and of one task together. Those bounds are tiny in the simulator. The run ends there, so it shows no other harm.

**Cause.** The turn had done 127 units, the request's bytes among them, when a write's task began. That took 150 of its 512. Cutting the write into pieces took 273 more, which count for the turn and not for the task: a write to one chunk must always fit, or its client could never send it.
Such work is bounded by the size of one request and one chunk. The check left it out of a turn's bound.

**Wrong guess.** The message was a replay, and a replay has twice a task's budget. A check that allowed for that still failed: the trace shows that this task ran as a new request.

**Mend.** The check now has two parts. A turn, without what its last task did beside its budget, has the old bound. That other work may not exceed one task's budget.
So a turn that ends in such a write may be longer than the old check allowed, by at most a task. No other may.

**Cost.** None.

**Test.** `seeds::a_hostile_replay_keeps_to_the_bound_on_a_turn` failed before. A change to the protocol deals that seed anew, so the budget has a unit test too.

**Checked** by a model that did not write it, by reading. The bound on one kind of turn is looser, as said above, and no work has left the check: the peak beside a budget is kept across tasks and turns. Besides writes, the posting of a directory's names counts in that way, and has the same bound.
