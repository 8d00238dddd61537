# C34. The loser of a `RENAME_NOREPLACE` gets EEXIST, where a disk gives ENOENT

State: mended

**How it showed.** Two nodes claimed each of 400 jobs. 50 times the loser was told that the new name existed, although the old one had gone by then.

**Cause.** As in [C1](bug-C1-two-renames-both-succeed.md), the winner's rename lands between the kernel's two look-ups. The kernel then refuses by itself.

**Mend.** When a look-up finds what the thread has just found at another name, the mount reads the thread's call from `/proc`. If that is such a rename, the look-up finds nothing, so the kernel asks the rank.

**Test.** The case `loser_of_a_rename_without_replacing_gets_eexist`, which fails without the mend.

**Cost.** A reading of `/proc/PID/syscall` when the race is lost.

**What is left.** EEXIST remains if the mount may not read the caller's call, or if the new name changes hands again between the two look-ups. Nothing has been changed in either event. The first was staged, and gave 20 of 400 losers EEXIST: `an_untraced_loser_of_a_rename_without_replacing_gets_enoent` is expected to fail. No mend of it exists. The kernel refuses with no further request, so the look-up itself would have to say that the name is absent, and the same look-up comes for a `stat`.

**Review.** Someone who did not write it renamed other files and directories onto a name that the thread's last look-up had found elsewhere. Each got EEXIST (`noreplace_is_refused_for_what_a_rename_has_left`).

**The rest has ended.** It needed a mount that could not see or trace its caller. Such a mount no longer starts, or refuses that caller ([488](488-a-mount-sees-its-callers-or-does-not-start.md)). The cases of that are in `cases/mounts/admission.py`.
