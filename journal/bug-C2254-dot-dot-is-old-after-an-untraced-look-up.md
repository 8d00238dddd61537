# C2254. On a mount that may not trace, `..` is still old for a second after some ordinary calls

State: mended

**Found by** a tester, which is a model, on real processes, as it tried the third mend of [C15](bug-C15-rename-sees-an-old-ancestor.md). That entry admits this rest only for `O_PATH`. It is no regression: `52e42752` has it after every `chdir`.

**How it showed.** A job renamed a directory and entered it, as in `mv draft job; cd job`. Another node moved it within a second, and `../name` then gave the old parent's file, 5 times of 5 (P9). So it did if the job, once inside, called `statfs`, `readlink` or `mkdir` on its directory's whole path.
A mount that may trace was right, and so was this one if the move came 1.5 s later. Fourteen other ways to enter the directory were right too.

**Cause,** by reading. `follow_moves_above` passes over a directory that either of the thread's last two look-ups has given. `has_just_found` (`mount/src/kernel/lookups.rs`) clears only the last, and a rename leaves the directory in the other. The other calls look it up with no check that would clear it.

**Test.** `dot_dot_follows_a_move_after_an_untraced_jobs_own_rename` and `dot_dot_follows_a_move_after_an_untraced_jobs_statfs` are expected to fail.

**The rest has ended.** It needed a mount that could not see or trace its caller. Such a mount no longer starts, or refuses that caller ([488](488-a-mount-sees-its-callers-or-does-not-start.md)). The cases of that are in `cases/mounts/admission.py`.
