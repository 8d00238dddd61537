# D580. A drain does not end in time

State: open

**How it showed.** In one of 87,000 new seeds, a drain had not ended after the audit's two minutes. All three ranks were active, and none reported a task as stuck. The run has large jobs and tiny limits, and its audit went no further.

**Cause.** Not traced. It is not known whether the drain is stuck or slow. `rankfs-sim trace 12068199` replays it.

**Test.** `a_drain_outlasts_its_two_minutes`, which is expected to fail. A change that shifts the seed's schedule can make it pass without mending anything.
