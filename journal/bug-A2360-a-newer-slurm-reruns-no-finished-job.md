# A2360. Under Slurm 23.02 or later, no finished job is run again

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** A mount died, and its job failed to copy its input and exited with 0. The health check left it COMPLETED, and its `afterok` successor removed the input.

**Cause.** `squeue` prints an exit code as `0:0` from that release on. The check took anything but `0` for a cancelled job.

**Mend.** Only a form that is known proves anything: digits and colons, not all zero. `sacct`'s states are now matched by name too, and any other is unknown, which holds the job (E1301). The variables that change what Slurm's commands print are unset.

**Test.** The cases of A2360, which make any `squeue` print the new form.
