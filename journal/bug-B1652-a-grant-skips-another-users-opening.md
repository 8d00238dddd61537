# B1652. A grant does not renew a file that another user opened for the job

State: mended

**Found by.** A tester (a model), on real processes.

**How it showed.** As in `sudo -u service job < table`: under the lock, `sendfile` ended at the old size.

**Cause.** A grant renewed only the openings of its own user and of root.

**Mend.** It also renews those of any user who has opened a file that the job uses, or everybody's if that is unknown (`mount/src/ops/handover.rs`).

**Cost.** While other users have files open on the node, each grant reads its job's descriptors and mappings. Not measured.

**Test.** The case of B1652, which fails without the mend.
