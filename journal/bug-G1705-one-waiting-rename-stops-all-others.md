# G1705. One rename that waits for a dead rank stops all its mount's renames

State: partly mended. The rest has proofs

**Found by.** It was known, and only documented.

**How it showed.** While a rename waited for a rank that was down, no job on that node could rename between two directories, on any rank.

**Cause.** The kernel has one lock for those, and holds it over both look-ups and the rename.

**Mend.** During an outage, a rename first reads its directories and names from their own ranks, while it still walks (`mount/src/ops/rehearsals.rs`). If a name is a directory's, that one's rank also reaches each rank that keeps a shadow of it, since the rename must change those too.

**What is left.** A rename that has the lock when its rank falls silent. [411](411-renames-that-wait.md) shows why no mend of that keeps the answers right.

And any rename on a mount that may not trace its callers. FUSE names neither the system call nor its other path, so the steps of a rename's walk are the very requests that a `stat` of the same paths sends, and the first that differs comes under the lock.
To wait earlier, the mount would have to make every walk wait for the dead rank, which stops more jobs than this bug does. Under the lock it is the case above. Give mounts `CAP_SYS_PTRACE` and the host's PID namespace.

**Cost.** During an outage, a look at the call for each step of a path, and for each such rename two errands of the helper and up to six reads. Not measured.

**Test.** Three cases of G1705 fail without the mend. `a_rename_that_is_sent_as_its_rank_falls_silent_holds_up_no_other` and `a_rename_holds_up_no_other_on_a_mount_that_may_not_trace` are expected to fail.

**Since [488](488-a-mount-sees-its-callers-or-does-not-start.md)** no live mount serves a caller that it cannot see or trace, and the kernel always checks permissions. What is said above of such mounts has ended, and their cases have gone.
