# A2369. A remount from fstab is refused

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** With the package's helper, `mount -o remount,ro` failed. So did `strictatime` and `dirsync` in fstab.

**Cause.** mount(8) hands all of these to the helper, which knew none.

**Mend.** The helper passes the kernel's own flags on, keeps `nodev` and `nosuid`, and refuses to change any other option. `umount -a -t rankfs` still matches nothing, since the kernel names the type: the guide gives the two that do.

**Test.** `a_mount_from_fstab_takes_the_words_of_mount_and_can_be_remounted`.
