# C183. `getcwd` goes on failing in a directory that has its name back

State: mended

**How it showed.** Another node renamed a job's directory, and renamed it back. In between, a process on the job's node looked for it. From then on the job's `getcwd` gave ENOENT, though its relative paths worked.

**Found by.** The mend's author, by reading.

**Cause.** That look-up made the kernel drop its entry. A relative path has the helper bring an entry back only if the directory has left its place ([C15](bug-C15-rename-sees-an-old-ancestor.md)), and this one was in its place again.

**Mend.** The mount notes which entries the kernel may have dropped, and a relative path brings those back too (`mount/src/kernel/moves.rs`). Both directories of an exchange are noted so, which shortens what is left of [C6](bug-C6-getcwd-fails-after-own-rename.md).
As there, `getcwd` alone sends no request, and the mend needs `default_permissions` and the right to read stacks.

**Test.** The case `getcwd_fails_for_good_after_a_name_has_come_back`, which fails without the mend. By hand, `getcwd_fails_after_an_exchange_and_a_relative_path` went from 199 failures in 300 to between none and 6, on a busy machine. Those are what is left of C6, so that case is expected to fail.

**Cost.** Two walks of the helper's for the first relative path after an exchange. Not measured.

**Review.** On real processes, the case fails on the old program and passes on the new. After races of renames and exchanges with look-ups, as in C6, `getcwd` was true in every directory.
