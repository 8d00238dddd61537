# A2367. A limit misses its job

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** Under a limit of 10, a job made 1,247 directories a second if it was named `4711_3`, and 1,163 if it was started through `env -`.

**Cause.** No process is known by a task's name, and a job was read only from the process's own environment.

**Mend.** Slurm's names for a part of a job are refused. The mount takes a job from the nearest ancestor that has one. It then made 9 a second.

**Cost.** A job that `RANKFS_JOB` names like `12_3` can be limited only by its user. A process that has lost both its environment and its parent still has no job.

**Test.** The cases of A2367.
