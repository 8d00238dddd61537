# C6. On one mount, `getcwd` gives ENOENT after a directory's rename

State: a limit of FUSE

**How it showed.** A working directory was renamed while another process on the same mount looked for its old name. `getcwd` then failed after half of the renames.

**Cause.** The kernel asks again for a cached name without its parent's lock. When the answer is ENOENT it drops that entry, which by then has the new name.

**Mend.** `mount/src/kernel/departures.rs` remembers the old name during the rename and for a second after it. A look-up of it that comes from `fuse_dentry_revalidate` is told that the entry is good. The kernel's next request is for the directory's attributes, and that fails instead, so the caller still finds nothing.

After an exchange, or if the old name is taken again at once, the entry can still be dropped. The thread that drops it then looks the same name up again, and at that the helper brings back the directory that has just left (`take_dropped` in `mount/src/kernel/lookups.rs`).

**Test.** The case `getcwd_fails_after_a_rename_on_its_own_node`. By hand, `getcwd_comes_back_by_itself_after_an_exchange`, in which `getcwd` fails for good without the helper's walk.

**Cost.** A reading of the stack for each such look-up. It also let a call that asks for no attributes reach the directory by its old name, until [C184](bug-C184-an-old-name-works-during-a-rename.md). Such a call now makes `getcwd` fail for a moment instead.

**What is left.** It needs `default_permissions` and the right to read stacks, as root's mounts have. `getcwd` can fail for a moment after an exchange, or if the old name is taken again at once: `getcwd_fails_after_an_exchange_on_its_own_node` is expected to fail, and did after 144 of 300 exchanges. There two entries have had the name, and a look-up does not say which the kernel holds: `fuse_dentry_revalidate` sends only the parent and the name, and drops its entry unless the answer is that one's id. So a look-up that overlaps the exchange's end has no answer that is sure to be right, short of EINTR. `getcwd` then fails until the helper has walked there. If the look-up was held up for over a second, it fails until somebody looks the new name up.

**Review.** Someone who did not write it tried renames that fail or are undone, and found [C32](bug-C32-removed-directory-is-still-found.md), which is mended. They took the answer of C184 for one that a disk could give, which it is not.
The case of the helper's walk fails on real processes just before that mend, and passes with it. After 25 s of renames and exchanges beside look-ups, `getcwd` was true in all four directories, no call had taken over 0.1 s, and the mount fell idle. The old program passed that race too.

**A failure of the helper's case at a load of 100.** No record of it was kept, and reading found two ways in which a dropped entry was not brought back. The mount forgot which directory had left a name one second after the rename,
counted up to the thread's *second* look-up, so any stall between the two lost it. It now counts up to the one before the first, since a request can wait in the kernel too. And it did nothing if that first look-up had found nothing, as between a rename and a `mkdir` of the old name.
A third way: a look-up from before the rename that is answered after it puts the old place back into the mount's table, and the helper then gave up. It now finds the directory's true path.
With the mount stopped at random for 1.1 s, the case failed 3 runs of 4 before these mends, 2 of 9 with the first two, and none of 9 with all three.

**The proof was checked again** in [489](489-checking-the-proofs-about-names.md). The rest stays listed, with its case, and gets no further mend.
