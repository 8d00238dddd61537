# Bringing a stopped node back under Slurm

## The problem
A mount that has lost something stops, and must not come back under a living script. On 12,000 nodes nobody can do that by hand.

## The design
`deploy/slurm/recover-stopped-mounts` drains the node, requeues its jobs, mounts again when none is left, and resumes it.

| Choice | Why |
|---|---|
| It never waits, and keeps its state in the drain's reason | Slurm kills a health check after 60 s. Any later run can finish what an earlier one began |
| It is the epilog too | A job on a stopped mount fails in milliseconds. With the check alone it would be marked failed, and the node would eat the queue until the next check |
| A plain `umount`, not a lazy one | It fails while a process outside Slurm still uses the old mount, and the node then stays drained |
| A mount that does not answer in 10 s is left alone | It has lost nothing |

## What a real Slurm showed
`cases/tools/slurm.py` runs Slurm 22.05 on one machine. The first two versions of the script failed there.
- It logged with `logger`, which fails without syslog, and so it never reached the drain.
- It cancelled a job whose requeueing failed. But the epilog had just requeued that job, and Slurm refuses that twice. It now cancels only a job that still runs.

All three cases then passed, in 17, 17 and 51 s. `examples/variant-calling/through-faults`, with a stand-in for the scheduler, gave a local disk's 1,279 variants through 78 killed holders and one evicted node, on which one job was run again.
