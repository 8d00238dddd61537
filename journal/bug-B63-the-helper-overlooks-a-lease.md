# B63. The helper overlooks a lease, and breaks it

State: partly mended

**How it showed.** It came with the mend of [B35](bug-B35-renaming-a-mapped-file-takes-minutes.md). On a busy machine, a case that holds a lease on a mapped file once died with no message, as it would of SIGIO. Beside a program
that takes and gives up other locks, the lease was broken in three runs of three.

**Cause.** The helper opens a file only if `/proc/locks` shows no lease on it. It read that list in small parts, and the kernel skips a line if an earlier one goes between two of them.

**Mend.** Its first `read` has room for all that the kernel gives at once, which is a page. A longer list is read five times (`may_be_leased` in `mount/src/kernel/helper.rs`).

**What is left.** A line that is skipped in all five, a lease that is taken between the look and the `open`, and any lease of a job outside the container, for a mount in one that has its own `/proc`.
`writing_back_in_bulk_breaks_a_lease_that_proc_hides` stages the last, and is expected to fail. The kernel breaks a lease before it tells the mount of the `open`. Call `msync` before mapping such a file again.

**Test.** The case of B63. The lease was kept in six runs of six.

**Cost.** Up to five readings of the list for each trip. Not measured.

**Review.** Someone who did not write it found that `/proc/locks` leaves out the leases of other namespaces' processes, and added that case.

**It is wider than in `938540b6`.** Since [B1024](bug-B1024-stores-are-not-seen-in-5-s.md) and B1042, the helper opens each file every 5 s that has pages and is open for reading and writing. So a mount that cannot see a write lease now breaks it even if the job maps nothing and calls nothing.
`a_hidden_lease_on_a_file_that_nobody_maps_is_kept` passes on that release, and is expected to fail. Such a mount can see neither the lease nor a mapping, so it must open all those files or none. With none, the stores of all its jobs would stay unseen for 30 s or more, which is worse: any other `open` breaks a lease too.
An opening that the helper made beforehand, for neither reading nor writing, might serve without barring a lease. That would keep a descriptor for each such file, and was not built.

**Since [488](488-a-mount-sees-its-callers-or-does-not-start.md)** no live mount serves a caller that it cannot see or trace, and the kernel always checks permissions. What is said above of such mounts has ended, and their cases have gone.
