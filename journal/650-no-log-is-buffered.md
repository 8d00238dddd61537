# 650. No log is buffered

**Problem.** [516](516-a-jobs-own-log.md) buffered the appends to a job's own log under a lease, and let a second writer pass that after a second. Testers, which are models, then lost confirmed lines in six ways, from [A3000](bug-A3000-a-handover-loses-a-logs-line.md) to [A3005](bug-A3005-a-live-jobs-log-lines-are-dropped.md). One took only a `rank handover`, and one no fault at all. The design had also narrowed promises 24, 25 and 28.

## Options
| Option | Verdict |
|---|---|
| Mend each way | On paper. It leaves the line of a paused node, which the design gave up on purpose, and the guess whether a line's writer lives |
| A lease that only an eviction ends | On paper. A second writer would wait 45 s for a dead node, and without bound on a full store or for a node that only appeals |
| **Commit every append before it returns** | Built. It is what `bec01b4e` did |

[The patch](650-buffered-logs.patch) has the design that lost, as the three commits that built it. `425f5d2b` has it whole, with its model.

**The wrong guess** in 516 was that a recall which is unanswered for a second means a silent node. Its model checked every state, but only the order of the lines. It had no writer that goes by the size, and no queue.

## What is left, for the upgrade
- **A mount of 0.3.0 takes a mark in its append's outcome for a lease.** So it is not enough to grant none: that append now takes an old mark off. Only a replay still sets one, since a holder of 0.3.0 may have answered it early.
- **Such a mount claims its leases on each new connection,** commits their lines and releases them unasked. Other writers wait for that for up to 45 s, where it was one. A mount that is silent all through the takeover is passed as before.
- **A stored mark still refuses lines** once another client has changed the file.
- **`mount --replace` comes to rest first,** so no line is passed on. The two fields that 0.3.0 saves for its logs are read and ignored.

The race tester's judge again expects each append to be seen at once, and the simulator's no longer excuses a dropped line.

## Cost
`scripts/time-contents PROGRAM log` writes 20,000 lines. These are seconds, for release builds in turn, on four cores of a machine whose load was about 160 on 32 cores. A quiet machine was not to be had.

| | `425f5d2b` | Now |
|---|---|---|
| Through `>` | 0.45; 0.42; 0.51 | 0.54; 0.41; 0.67 |
| Through `>>` | 0.38; 0.37; 0.44 | 17.8; 18.4; 20.1 |

That is 0.9 ms for each line, and what [B2560](bug-B2560-each-line-of-a-log-waits-for-its-rank.md) had found before the lease. The guess had been several seconds. Where the time goes was not measured.
