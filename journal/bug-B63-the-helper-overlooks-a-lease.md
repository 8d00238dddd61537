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
