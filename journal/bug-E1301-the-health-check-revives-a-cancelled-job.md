# E1301. The health check brings a cancelled job back

State: mended

**Found by.** A tester, which was a model, on real processes: `site/health-check-revives-a-cancelled-job.py`.

**How it showed.** A mount died, and a user cancelled a job before the next check. The epilog requeued it.

**Cause.** Until its epilog ends, Slurm shows a job as COMPLETING, however it ended.

**Mend.** A job that has failed by itself has a reason, such as `NonZeroExitCode`. One that has an exit code and no reason was cancelled, and is left alone, as is one that ran out of time.

A job that catches SIGTERM and exits with 0 looks like one that has finished, whose output may be lost and which must run again. Slurm's accounting is told at once how a job has ended, so the check now asks `sacct`: the database, or else the log of completed jobs. Both were tried under Slurm 22.05, the first by hand with `slurmdbd` and MariaDB.

**Cost.** On a broken node, the epilog waits up to 10 s for that record.

**Without records.** Where Slurm keeps none, or they do not answer, such a job was still requeued. Seven ways to end were compared by `squeue`'s fields and its filter on states, by `scontrol show job` and by the epilog's variables. Slurm 22.05's source agrees: no other command shows the state beneath COMPLETING. The node's log says CANCELLED for any SIGTERM, also one after which the job counts as finished. Deciding after the epilog would let a finished job's dependants start without its output. This entry said that no mend exists, having weighed only those two outcomes. There is a third: `scontrol requeuehold`. A held job neither runs again nor frees its dependants, and a person decides. The cost is that on a site with no accounting, a job that exits with 0 just as its mount dies waits for `scontrol release`.

**Test.** The cases of E1301. The one that was expected to fail asked for the state CANCELLED, which cannot be known. Two replace it: the cancelled job does not run again, and a finished one frees no dependant.
