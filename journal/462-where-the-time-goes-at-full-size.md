# 462. Where the time goes at full size

## The question
This was written before any machine was borrowed.

**Do 250,000 requests a second hold for ten minutes with the balancer on, which calls wait and for what, and what gives way first under more load?**
[The last run](315-the-final-run-at-full-size.md) served 235,900, and had waits of 47 and 72 s that [six tries on one machine](bug-G630-calls-starve-after-a-split.md) have not shown again. Nothing then said which calls those were. Now clients and ranks log them.
One machine of 32 cores cannot answer: it serves about a third of that rate, its disk holds a sixteenth of the files, and a stopped process's kernel still acknowledges packets.

## The fewest machines that answer it
Those of the last run, so that the two compare: 32 servers of 8 cores, 21 OSDs and 3 monitors of 4, 20 generators of 6, and one machine of 4 for mounts. A quarter of the size would not give the table for the full one.
