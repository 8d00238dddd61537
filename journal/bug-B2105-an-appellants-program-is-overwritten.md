# B2105. A running program is overwritten though the monitors vouch for its node

State: mended

**Found by** a tester (a model), on real processes. `938540b6` has it too. [B252](bug-B252-a-program-is-started-while-it-is-written.md)'s proof was taken to cover it, and does not.

**How it showed.** A node reached only the monitors for 70 s. `cp` over its running program succeeded, and the job died of SIGBUS, though the node was never evicted.

**Cause.** A runner ceased to count after 45 s in which the holder itself had not heard it. Evictions also heed appeals.

**Mend.** Both now go by the same measure (`counts` in `rank/src/programs/mod.rs`).

**Cost.** While a node appeals, opening its programs for writing waits 90 s and gives ETXTBSY. After a takeover that it has missed, so does opening any program that had lately run at that rank. `status` names the node.

**Test.** `programs::a_runner_that_a_monitor_vouches_for_keeps_its_program_busy` among the rank's tests, which failed after 45 s before.
