# B2001. Bytes are lost, a fault hangs, or stores stay unseen, if jobs use a bind and the mount's top is read-only or gone

State: partly mended

**Found by.** A tester (a model), at `52e42752`.

**How it showed.** With no fault. After `mount --bind /mnt/t /scratch; umount /mnt`, another node did not see a mapping's stores for over 60 s. With `/mnt` made read-only instead, a page fault waited for over 100 s after another node's truncation, and `sendfile` gave EAGAIN.

**Cause.** The helper finds files through the mount's top. Its other way, by a program's descriptor in `/proc`, was taken only if no place at all was left, and never for a write-back.

**Mend.** Whenever the top is gone, or refuses a change that a bind would take, the helper looks its directory up in a bind, and stays there (`mount/src/kernel/helper/binds.rs`). Only if no place serves does it go through `/proc`. That way now serves write-backs and evictions too, and for those also goes through a mapping whose descriptor is closed. So a detached mount no longer drops pages to have them written back.
With only a bind left, the same tester's job also got SIGBUS under its lock, or **put zeros over 2,764 of another node's bytes.** That took a second fault: the end of an earlier write made the mount forget that a short read had since lowered the kernel's size (`note_short_read`). With that mended, nothing is lost even where the helper has no way at all. Nor does a fill wait for a touch that cannot come.

**Tried and failed.** Going through `/proc` first. That needs a job that the mount may trace. And for a file that nobody has open yet it searches every process in vain: a tester's reads took 1.07 s in place of 0.09. They now take 0.015 s.
While there was only that way, untraced jobs on such mounts stood in for a helper that cannot start. The case of the loss passed, and so did five shapes of the race tester, for 8 s each.

**What is left.** Once the top has gone, the helper's first look-up in a bind needs the lock of that bind's root. If its first errand is for a `rename` or a `link` that holds that lock, the call takes 30 s, and later ones are quick. Nothing was lost. A tester (a model) found that too late for an attempt. The helper could look its directory up whenever the table of mounts changes.
`the_first_rename_of_a_mapped_file_is_quick_when_only_a_bind_is_left` is expected to fail, and is run by hand.

**Cost.** None where a bind of a directory is left. With no place, a write-back searches `/proc` as a touch does. Not measured.

**Test.** `cases/mounts/parts_of_a_mount.py`. Its four cases failed before, and also run untraced. The second fault has `a_short_read_still_counts_once_the_call_before_it_is_known_to_have_ended`.
