# 317. The balancer compares time, counts cores, and lets work go back

## The problem
[Journal 271](271-short-of-time-by-its-turns.md) left it unshown that the balancer follows a moving load, and no test had a rank that was really short.
A simulated node can now take time over each event, while others queue. That, and `hot-spots` on holders of one core, showed four things that stopped it.

| What stopped it | How it showed | Now |
|---|---|---|
| Nothing went back for ten minutes to a rank that had given work away | Simulated: of two ranks, the load moved to what the second had been given. It was still behind after a minute | 30 s. That alone passes the test |
| Loads were compared in requests | Simulated: a rank on a slower machine serves no more than its peer, so it never stood above the mean | They are compared in time, with a bound of 115% of the mean for 125%. By requests the test still fails |
| Only turns counted | A holder whose threads shared one core fell 57 s behind, and nothing moved. Its turns took 47 to 65% of the time, and its connections the rest | A process that uses seven eighths of its cores is short too |
| A server with one thread did not time its turns | The same, 80 s behind, with a measured load of zero | It does |

A period that may end in moves also keeps four times as many samples. That is from arithmetic, and was not measured: 1,500 samples see few of 3,500 jobs twice, and only those can move.

## On real processes
`rankfs bench hot-spots --ranks 6 --clients 400 --rate 24000 --seconds 8`, on the local store. Each holder had one core and was built at level 1, so that it serves about 11,000 requests a second. The generator had two cores.
The machine's other cores had a load of over 100. Each row is one run, and no answer was wrong. Thousands of requests a second, in windows of 8 s:

| | Spread, from a cold start | 30% on one file | 30% in one subtree |
|---|---|---|---|
| Without the last mend | 11 to 13 | 9.5 to 12 | 8.6 to 13 |
| With cores counted in full | 14, 26, 30, 25, 24, 25 | 24, 23, 25, 24, 24, 24 | 24 in each |
| Its directories moved | 1,340, in the first window | 38 | 200 |
| As it is | 15, 30, 26, 26, 24, 24 | 24 in each | 24 in each |
| Its directories moved | 1,356, in the first window | 73 | 128 |

So the rate was 96% or more in every window after both moves. In the subtree, rank 0 went from 97% of its core to about 75% within 30 s.
The moves made rank 0 short, but never cost the rate much, so only the cold start and the simulator show a rate that is restored. **At full size the result is worse:** see [journal 315](315-the-final-run-at-full-size.md).

**Cores were at first counted in full, and that was wrong.** A holder used 72% of its core for 3,500 requests a second, and 100% for 11,000, because batches grow with the load.
So peers with room counted as short, and rank 0 stayed at 97% for as long as the one file was hot. Cores now count for four fifths.

## What it cannot do
- One file's links are one rank's work. The balancer can only take that rank's other load away.
- It does not see a rank that waits for cold reads, or whose link is full.
- Moving costs the short rank time. With 3,000 jobs on one core, `5a48fb40` moved 200 directories a second, and took 45 s. The profile was flat, but for 8% in finding a directory's readers.
