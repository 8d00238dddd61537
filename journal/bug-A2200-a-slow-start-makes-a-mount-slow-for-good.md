# A2200. A mount that starts on a busy node is slow for good

State: mended

**Found by.** CI, on an emulated Linux 6.1. The case `a_mount_that_falls_back_says_so_and_status_lists_it` found one mount too many in `status`, after it had passed in earlier runs. A regression, by [A323](bug-A323-syncfs-succeeds-on-a-stopped-mount.md)'s mend.

**How it showed.** An ordinary mount of root's worked as with `-o sync`, and its reason was "use Linux 6.18 or later". Nothing was lost.

**Cause.** A mount tries `syncfs` as it starts, to learn whether the kernel waits for its canary's write. It took a trial that had not ended in 5 s for such a kernel. A node that is merely busy looks the same.
That this is what happened in CI is inferred, since its log has no times. Delaying that one call gives the same message.

**Mend.** Linux 6.16 and 6.17 are known to wait, so they fall back with no trial. Any other gets 60 s, which leaves a way out for a vendor's kernel that has taken that change in. The message then says that the trial did not end.
Three parsers of the kernel's release became one (`kernel/release.rs`).

**Cost.** On such a vendor's kernel, `rankfs mount` takes 60 s and not 5. A node that stalls for a minute just then still gets a slow mount, which is the safe way, and `status` lists it.

**Test.** `a_mount_that_starts_slowly_does_not_fall_back` delays that call by 8 s, on Linux 6.1. The case that failed is unchanged.
