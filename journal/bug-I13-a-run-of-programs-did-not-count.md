# I13. A run of `bench programs` did not count, once

State: open

**How it showed.** `real_programs_and_a_workflow_run_through_mounts_and_check_their_results` failed in one of three runs of the whole suite. The run had had a wrong answer, an eviction or a false alarm, and the test did not show which. It had taken 317 s, on a machine that was very busy.

**Cause.** Not traced. Its progress lines counted no wrong answer up to its last second, which leaves an eviction or a takeover. Twelve more runs at loads of 45 to 115 were clean.
So was one whose whole disk, logs included, was frozen 15 times for 1 to 20 s. A holder that gets no processor for a second is replaced by design, and the test would count that.

**Mend.** None. The test now shows the run's result when it fails, and `scripts/test` lets the disk take the build before the tests begin.

**Test.** That one. It does not fail at will.

**Seen again** at a load of 200 on 32 cores, in that test's `workflow`: one takeover, with no wrong answer and no eviction. Four other tests had takeovers in the same run. The two whose logs were shown each say that the holder fell silent.
So it is most likely a holder that was starved of processors. Such tests need a machine that is not overloaded.
