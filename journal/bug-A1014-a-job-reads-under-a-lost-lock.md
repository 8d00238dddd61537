# A1014. A job reads old bytes under its lock once its mount is aborted or killed

State: open

**How it showed.** After `umount -f`, another node had the lock in 0.2 s and wrote. The first job's `pread` still gave the old bytes.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`. Its script is `contents/a-job-reads-old-bytes-under-its-lock-after-a-forced-unmount.py`.

**Cause.** The mount kept its locks only for jobs with a shared mapping. But a plain `read` is served from the page cache too.

**Mend.** After an abort, the mount keeps its locks while any holder's job has one of its files open or mapped. If it cannot see that, it keeps them for 45 s.

**What is left.** A mount that is killed. Its locks go with its session, and the kernel goes on serving cached pages with no request. Only a notice drops a mapped page, and the kernel takes none once the connection has ended. A second process could keep the device open and send them, but it would die with the mount whenever their control group is killed. That was not built.

**Tried and failed.** With `FUSE_AUTO_INVAL_DATA` each `read` first asks for the attributes, and so fails once the mount has gone ([the patch](bug-A1014-each-read-asks.patch)). The case then passed.
But the kernel also drops a file's pages whenever its mtime moves, and `a_direct_read_into_a_mapping_outlives_a_link_and_a_touch` lost all 256 KiB on one node with no fault. That is worse than old bytes for a job whose every write fails. Nor could it help a mapping, whose loads ask nobody.

**Test.** `a_reader_keeps_its_lock_after_a_forced_unmount` fails on `938540b6`. `a_reader_outlives_its_lock_if_its_mount_is_killed` is expected to fail.

**Cost.** After `umount -f`, kill the jobs to free their locks.

[431](431-a-second-look-at-the-proofs.md) checks the proof.
