# 282. Whose the load is, and limits on it

## The problem
Nothing gave a uid, a job or even a client's rate. The only lever was eviction, which killed an innocent job on the offender's node while the offender went on.

## Where to count and to pace
| Option | Why not, or why |
|---|---|
| At the rank, with a job's name in each request | Not built. It adds bytes and a table to every request, also on the readers' threads. A delayed request holds a place in its node's window, and later changes from that node are ordered after it |
| The rank answers `Busy` | Not built. The flood would still arrive |
| **In the client** | Chosen. A request costs one entry in a small table, and the rank gets one message a second from each active client. A limited call waits before the machine has it |

So a client that lies is not held. Such a client can claim any uid anyway, and a rank's fair queue and a revocation are for that.

A request is charged when it is sent, and the job's *next* call waits for the debt. So commits of accepted bytes, unlocks and answers to revokes are never delayed, and nobody is evicted.
A limit holds for each rank, since no part sees all ranks' traffic in time. The rank divides it by max-min fairness, and a client that was held back counts as wanting any amount.
Limits are in rank 0's ledger, which repeats them to its peers. The rank map would have needed a new stored layout, and every change of it goes to every client through the monitors.

## Naming a job
A process group is no job: `A=1 x & A=2 y &` in a script share one. So the mount reads each calling thread's environment. That read takes the process's memory lock, which a fault on the same mount may hold,
so it has a thread of its own, and counts wait for it under the thread's number. A new thread's call waits for its name, for 20 ms at most, only while a job of the same user is in debt on that node.

## A wrong turn
Waiting calls first queued on a fair mutex for each job. The test's flood then hung for good, even after its limit was lifted. The mount polls a `getattr` for 25 ms, puts it aside, and awaits a cheaper call.
The first held the mutex and was never polled again. A waiting call now holds nothing: it works out its turn from the number ahead of it, and sleeps until then.

## Figures
`top` named a flood from 1,000 clients within 2 s of its start. Under a limit of 2,000 it then made 2,001 requests a second. A job that starts `touch` for each file was held to 10 under a limit of 10, while another job of the same user on that mount was not held.

A bystander's p99 of reads, by `scripts/bench-usage flood`, was 4.5 ms when calm, 6,130 ms in the flood, 524 ms in the first seconds under the limit, and 60 ms in the next. So it was not all back within ten seconds.
The flood's 1,000 clients shared the bystander's 8 cores, on a machine with a load of 170, and the rank still had the flood's deleted files to purge. Which of those kept it up was not found out.

The cost when nothing is limited was measured by profile, since the machine was too busy for wall times. Counting, naming, pacing and the memory of closed files had at most 0.14% of all samples in `bench workflow`, and 0.3% in `bench saturation`. What was inlined elsewhere is not in that.

## Review
Two mounts shared a limit of 100 evenly from the third second on, and through a takeover. A job with 100 threads at a limit of 2 held up no neighbour, and died 0.1 s after SIGKILL.
**A limited job's renames between directories do hold up its neighbours'**, since the kernel has one lock for those on each mount: two `mv`s took over 15 s behind 16 threads. The look-ups are under that lock too, so letting renames pass would not mend it. The guide now says so.
