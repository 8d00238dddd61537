# I41. Tests that a slow disk or a neighbour could fail

State: mended

**How it showed.** By reading, and by runs in which syncs were held for 2.2 s. Two were staged. `failover_reports_its_stall_and_can_be_plotted` failed 2 times in 10, and `new_name_waits_for_no_other_rank` failed after a pause of 2.3 s.

**Cause.** The benchmark's one second before its fault could lie wholly in a stall, and so have no figures. Cases that need an early reply lost their intent, which ends after two idle seconds. Others slept where they meant to wait for a purge or for a killed process, or unmounted while another test's child could have a copy of a descriptor.

**Mend.** The benchmark measures on until its jobs have done 100 operations, and had a safe reply. Beside a stalled rank, another job keeps the intent. The rest wait for their conditions. `kernels_checks_wait_for_rank_0` wants its job to end while rank 0 is still stopped, and its limit of 5 s is kept in `kernels_checks_are_slow_without_rank_0`, which is run by hand. `cases/run` ends whatever a case has left running.

**Test.** With the same stalls, the first then passed 10 times in 10. The second passed with its pause. The cases of A103, A104 and C19 still fail without their mends.

**Cost.** None.
