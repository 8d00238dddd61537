# C1706. A file that is renamed twice in an overlay gives ESTALE for good

State: mended

**Found by.** A tester (a model), on real processes.

**How it showed.** A job moved each output twice while others polled its first name. 140 of 200 could then be neither read nor removed.

**Cause.** As in [C63](bug-C63-an-open-file-seems-deleted.md), a look-up that overlapped the rename had the kernel drop its entry. The overlay kept that entry, and the second rename moved another.

**Mend.** An overlay that asks about a file which this mount is renaming, or has just renamed, is told that its entry is good (`mount/src/containers.rs`).

**A second mend, undone.** On an emulated Linux 6.1 the case failed both of its runs, with EIO from a rename and with ESTALE. A rename was remembered for only a second, which is short at that speed. Pausing the mount for that long lost files on any kernel.
In [the patch](bug-C1706-remember-renames-for-a-minute.patch), a look-up notes which file it is about as it arrives, by renames of the last minute. However long it then takes, it is told that its entry is good if that file's entry has another name by then. That mended the pause, but lost new files with no fault ([C2253](bug-C2253-a-new-file-in-an-overlay-gives-estale.md)).

**What is left:** that pause. And even with the patch, older kernels, if the new name is longer. On 6.1 the case of the pause then passed, and so did the first case with names of equal length. With its own names that one still lost a file, in each of three runs. A log of the third had one request that could not be parsed, among 12,197. `fuse_dentry_revalidate` there takes the name's length as it queues its request, and the bytes only when the mount reads that. A rename in between leaves a name with no end, which the FUSE library refuses before the mount sees it. The kernel then drops the entry. A look-up can be queued at any moment before the kernel moves the entry, so no waiting closes that gap: the library would have to answer EINTR. It is wide only under emulation or if the mount is starved.
`a_file_that_gets_a_longer_name_in_an_overlay_stays_readable_on_an_old_kernel` is expected to fail under `scripts/old-kernel 6.1`. It takes five minutes there, and is run by hand.

**Cost.** A look at the stack for each rename of a file, once there has been a writable overlay.

**Test.** The case `a_file_that_is_renamed_twice_in_an_overlay_stays_readable`, which fails without the first mend. `a_file_that_is_renamed_twice_in_an_overlay_stays_readable_through_a_pause` is expected to fail. It lost 12 files of 15 without the patch, and none with it.

**The rest has ended.** The kernel's overlay can no longer have its writable layer on a mount ([487](487-refusing-what-cannot-be-kept.md)). `cases/mounts/overlays.py` shows that refusal, and that `fuse-overlayfs` works.
