# G28. A holder that dies with its witness leaves a dead client's directories locked for 45 s

State: no mend is possible

**How it showed.** A holder, its witness and a client all stopped at once. Others' calls in the directories where that client had been writing waited until it was evicted.

**Cause.** That client's memory is then the only place that has its last early replies, and a successor cannot tell a dead client from a silent one. If it served those directories sooner and the client returned, it would have hidden or undone a change that had been answered.
The promise is that only an eviction loses such a change, and that only 45 s of silence or an administrator evicts.

**Mend.** Each way round gives the reply one more home or the successor more knowledge, and each exists: `witnesses = 2`, and `rankfs client evict`, which a scheduler can run for a node that it knows to be down. Only a cluster with no early replies would never wait.

Two things made it far likelier and wider than that, and are mended. One rack could have both servers ([230](230-racks.md)). And a node that had worked in three directories locked all their neighbours too ([232](232-intents-for-sweeps-only.md),
and the case `a_dead_node_locks_no_directory_that_it_never_used`).

**Test.** `witnesses::a_witness_that_has_restarted_says_so_and_only_what_the_client_may_have_written_waits_for_it` in the simulator stages the wait, with a client that does return and loses nothing. `nobody_waits_for_a_client_that_died_with_the_holder_and_its_witness`, in `crates/sim/tests/sim/witnesses.rs`, is expected to fail.

**Review.** Somebody else checked the argument. It holds for a client that says nothing to anybody. For one that still reaches a monitor, see [G29](bug-G29-an-appellant-keeps-its-directories-locked.md).

**Cost.** None for what is left, since nothing was changed for it.
