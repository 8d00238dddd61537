# H2052. Another node's rename strips a chrooted job's binds

State: mended

**Found by.** A tester (a model), on real processes. The release has it too.

**How it showed.** A job bound `/usr` and a read-only input into a directory on the mount, and made that its root. Another node renamed a directory above. The job lost both binds, and wrote to its input.

**Cause.** The search of [H13](bug-H13-rename-elsewhere-strips-a-container.md) read one process's table of mounts for each namespace. That table has only what is below the process's root, so this file system itself was missing, and nothing seemed to be mounted on it.

**Mend.** If that process's root is not the namespace's, a thread enters the namespace and reads the whole table (`mount/src/mount_points.rs`). Purges go by the same tables.
A mount that lacks `CAP_SYS_PTRACE`, `CAP_SYS_ADMIN` or `CAP_SYS_CHROOT` cannot, and so cannot see such a container. That is H13's rest.

**Cost.** In each search, a `readlink` for each namespace, and a thread for each that is chrooted. Not measured.

**Test.** `a_chrooted_jobs_binds_survive_a_rename_elsewhere`, which is the tester's, and fails without the mend.
