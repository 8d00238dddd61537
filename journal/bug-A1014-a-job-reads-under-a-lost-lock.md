# A1014. A job reads old bytes under its lock once its mount is aborted or killed

State: mended, unless the keeper is killed with the mount. That rest has a proof

**How it showed.** After `umount -f`, another node had the lock in 0.2 s and wrote. The first job's `pread` still gave the old bytes.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`. Its script is `contents/a-job-reads-old-bytes-under-its-lock-after-a-forced-unmount.py`.

**Cause.** The mount kept its locks only for jobs with a shared mapping. But a plain `read` is served from the page cache too.

**Mend.** After an abort, the mount keeps its locks while any holder's job has one of its files open or mapped. If it cannot see that, it keeps them for 45 s.

If the mount is killed, its [keeper](492-a-keeper-outlives-the-mount.md) drops the pages of open files before it ends the connection. That is within 44 s, and an eviction for silence takes 45.

**What is left.** A mount that is killed along with its keeper, or after `umount -f`. A mapped page goes only by a notice or an `open`, and the kernel takes neither once the connection has ended. A file on which a job has a lease for writing cannot be opened, as a tester (a model) found. The kernel is told that such a file is empty, so a `read` that is under way just then can end early. Nor do the pages go while the keeper still holds a job, so an eviction by hand can come up to 2.1 s sooner, or 34 s on a slow link.

**Tried and failed.** With `FUSE_AUTO_INVAL_DATA` each `read` first asks for the attributes, and so fails once the mount has gone ([the patch](bug-A1014-each-read-asks.patch)). The case then passed.
But the kernel also drops a file's pages whenever its mtime moves, and `a_direct_read_into_a_mapping_outlives_a_link_and_a_touch` lost all 256 KiB on one node with no fault. That is worse than old bytes for a job whose every write fails. Nor could it help a mapping, whose loads ask nobody.

**Test.** `a_reader_keeps_its_lock_after_a_forced_unmount` fails on `938540b6`. `a_reader_outlives_its_lock_if_its_mount_is_killed` and `a_killed_mounts_pages_go_though_jobs_keep_storing_to_them` fail on `bec01b4e`. `a_reader_keeps_its_pages_if_the_keeper_is_killed_too` is expected to fail.

**Cost.** After `umount -f`, kill the jobs to free their locks.

[431](431-a-second-look-at-the-proofs.md) checks the proof.
