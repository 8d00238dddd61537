# C2441. Under Yama's strictest setting, `rm ../result` removes the wrong file

State: mended

**Found by.** A model that tested the release, on an emulated Linux 6.1.

**How it showed.** With `kernel.yama.ptrace_scope=3`, another node moved a job's working directory. The job went on reading the old parent's file, and removed it. The mount gave no warning.

**Cause.** The mount tried only to read its own stack, which Yama allows. So it counted on its callers' stacks, and got none.

**Mend.** It tries on a child, and does not start if that fails ([488](488-a-mount-sees-its-callers-or-does-not-start.md)).

**Test.** `a_mount_that_may_look_only_at_itself_does_not_start`, which imitates the refusal and fails on `bec01b4e`. Under real Yama, on that emulated kernel, the finder's script is right at settings 0, 1 and 2. At 3 the mount refuses to start, and `bec01b4e` removes the wrong file.

**Cost.** A fork as the mount starts.
