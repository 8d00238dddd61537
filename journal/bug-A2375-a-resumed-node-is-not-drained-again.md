# A2375. Under Slurm 24.11, a node that has been resumed is not drained again

State: mended

**Found by.** Running the health check's cases under Debian 13's Slurm 24.11.5, after the mend of A2360.

**How it showed.** Six cases found the node still "drained" after the check had resumed it. It was idle, and `sinfo` went on printing its last reason.

**Cause.** The check took any reason but `none` for a drained node. So a node that had ever been drained kept taking jobs beside a dead mount.

**Mend.** The reason is asked only of a node that is drained, down or failing.

**Test.** `a_node_that_has_been_resumed_is_drained_under_a_newer_slurm`, which makes any `sinfo` print an old reason.
