# C3315. One job's files are dated out of order

State: mended

**Found by** a tester, which is a model, at `425f5d2b`.

**How it showed.** With half a second of skew, `make` missed 17 changes of 20.

**Cause.** The node dated writes, and the rank all else.

**Mend.** The node goes by the ranks' clock ([701](701-one-time-for-the-cluster.md)).

**Test.** `the_steps_of_a_job_are_dated_in_order_on_a_node_whose_clock_is_off`. It fails on `425f5d2b`.
