# I13. A run of `bench programs` did not count, once

State: open

**How it showed.** `real_programs_and_a_workflow_run_through_mounts_and_check_their_results` failed in one of three runs of the whole suite. The run had had a wrong answer, an eviction or a false alarm, and the test did not show which. It had taken 317 s, on a machine that was very busy.

**Cause.** Not traced. The same run by itself was clean.

**Mend.** None. The test now shows the run's result when it fails, and `scripts/test` lets the disk take the build before the tests begin.

**Test.** That one. It does not fail at will.
