# I13. A run of `bench programs` did not count, once

State: partly mended

**How it showed.** `real_programs_and_a_workflow_run_through_mounts_and_check_their_results` failed in one of three runs of the whole suite. The run had had a wrong answer, an eviction or a false alarm, and the test did not show which. It had taken 317 s, on a machine that was very busy.

**Seen again** at a load of 200 on 32 cores, in that test's `workflow`: one takeover, with no wrong answer and no eviction. Four other tests had takeovers in the same run. The two whose logs were shown each say that the holder fell silent.

**Cause.** A holder that is starved of processors. With a cluster and 120 busy loops on two cores, a live holder's beacons were 1.3 s apart, and it was replaced. In the seconds before, both standbys had had gaps of over 0.5 s. The monitors, which do less, were under 0.2 s late.
In a second such run, the thread that sends beacons was found ready to run in nearly every sample of its delays, and not waiting for a lock. The monitors' clock stops only while nobody at all is heard, so it did not help. The first sighting was never traced, and twelve more runs at loads of 45 to 115 were clean.

**Mend.** Each monitor notes every server's longest gap of the last 30 s. The allowed silence is four times the gap that half of the servers have had, and at least two of them, within 1.1 to 4 s. Gaps under 0.35 s do not count, nor those of a failure or an outage.

What is left: a holder that alone is starved, or that is hit hardest by the very beginning of an overload, looks like one that hangs, and is replaced by design.

**Test.** In `monitor`, `false_alarms::servers_that_are_all_starved_and_the_holders_worst` and `takeover::only_a_lateness_that_is_common_and_recent_slows_a_takeover_and_only_to_four_seconds`, which both failed before.
On real processes it does not fail at will: in nine more minutes of such starvation, the program from before the mend replaced nobody either. So the gain there has not been shown.

**Cost.** While most servers are late, and for 30 s afterwards, a holder that hangs is replaced up to 2.9 s later. One that exits is replaced as soon as before.

**Review.** In the monitors' test world, with one, two or six standbys, a standby or a monitor was paused five times for up to 1.5 s, and then a holder hung. No takeover was slower for it.
Short pauses of all the monitors do count as the servers' lateness, and then it took up to 1.9 s. What is left is by design, and [G533](bug-G533-overload-moves-ranks-of-healthy-holders.md) has its failing test.
