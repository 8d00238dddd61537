# G630. At full size, some calls wait for most of a minute with no fault

State: open

**How it shows.** 12,000 clients offered 250,000 requests a second on 79 virtual machines, and the balancer split the busy subtrees. The longest waits grew from 3 s to 47 s in ten minutes, while no rank was over 60% busy. No answer was wrong.

**Found by.** [The run at full size](315-the-final-run-at-full-size.md).

**Cause.** Not known.

**Lead.** After a split, most links of a reference cross ranks. A stream of those may starve a change that waits for that file's count. Lost packets and stolen cores are the other suspects.

**Test.** None. It has not been seen on one machine.
