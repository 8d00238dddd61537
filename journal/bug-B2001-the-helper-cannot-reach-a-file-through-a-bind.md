# B2001. A fault hangs, or stores stay unseen, if jobs use a bind and the mount's top is read-only or gone

State: mended

**Found by.** A tester (a model), at `52e42752`.

**How it showed.** With no fault. After `mount --bind /mnt/t /scratch; umount /mnt`, another node did not see a mapping's stores for over 60 s. With `/mnt` made read-only instead, a page fault waited for over 100 s after another node's truncation, and `sendfile` gave EAGAIN.

**Cause.** The helper finds files through the mount's top. Its other way, by a program's descriptor in `/proc`, was taken only if no place at all was left, and never for a write-back.

**Mend.** It is now taken whenever the top is gone, or refuses a change that the file system would take. It serves write-backs and evictions too, and for those also goes through a mapping whose descriptor is closed (`mount/src/kernel/detached.rs`). So a detached mount no longer drops pages to have them written back.
That way needs a program that the mount may trace. For any other, the mount falls back as it does when [detached](bug-B381-a-read-only-mount-shows-zeros.md).

The same tester's job got SIGBUS within its file, under a lock. This mend ended that too. Behind it was a second fault: the end of an earlier write made the mount forget that a short read had since lowered the kernel's size (`note_short_read`).

Looking the helper's directory up in the bind was weighed. The kernel would then move that one entry back and forth, under locks that a rename may hold.

**Cost.** On such mounts, a search of `/proc` for an errand, unless the process is among the last 64 that were found. Not measured.

**Test.** `cases/parts_of_a_mount.py`. All three failed before. The second fault has `a_short_read_still_counts_once_the_call_before_it_is_known_to_have_ended`.
