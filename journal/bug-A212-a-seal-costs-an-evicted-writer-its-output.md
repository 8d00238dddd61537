# A212. A seal costs an evicted writer its output, and the script removes its input

State: mended

**How it showed.** A mount was evicted while a program's bytes were uncommitted. It kept them, and so did not stop. But no rank knew any more that the file was open, and its directory was sealed.
The commit was refused, the error went to the program's exit, and the script's `rm input` succeeded.

**Cause.** It came with [journal 160](160-a-client-that-has-lost-something-stops.md), which left a refused commit an error of its file alone. The first release refused the job's next changes, and passes the case.

**Mend.** A commit that is refused with EPERM stops the client, if the file was open during an eviction. It is the eviction that has cost the bytes.

**Test.** `script_removes_its_input_after_a_seal_has_cost_its_evicted_mount_the_output`, which fails without the mend.

**Beside it.** A commit that is refused with no eviction, for damage or a Ceph key that may not write, still stops nobody: [A213](bug-A213-a-refused-commit-at-an-exit-is-unheard.md).
