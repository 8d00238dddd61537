# A1300. The health check runs a whole job array again

State: mended

**Found by.** A tester, which was a model, on real processes: `site/health-check-reruns-a-whole-array.py`.

**How it showed.** One node's mount died under an array's last task. Every task was requeued, and the rerun of one that had finished emptied its synced output.

**Cause.** `squeue --format %A` gives the last task the array's own id, and `scontrol requeue` takes that for all tasks. The `scancel` that followed any failed requeue would have done the same.

**Mend.** Tasks go by names like `123_7`. A job is cancelled only if Slurm says that it cannot be requeued, and no longer because one `scontrol` has failed.

**Test.** `only_the_broken_nodes_task_of_an_array_is_run_again`, under Debian's Slurm 22.05, which CI now installs.

**Cost.** None: it adds no request, wait or stored byte.
