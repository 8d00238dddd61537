# C2521. A busy directory's old mode refuses a walk

State: mended, for a mount that has `CAP_DAC_OVERRIDE`

**How it shows.** As in [C2520](bug-C2520-an-old-mode-lets-a-walk-through.md), but the other node opens the directory. A walk from a descriptor or a working directory gets EACCES once: in 22 of 368 tries with a change every few milliseconds, and in 1 of 500 with one each second. Nothing is changed.

**Cause.** That of C2520. The mount can refuse in the kernel's place, but cannot allow. By the same cause, `access(".", R_OK)` might succeed by an old mode, which was not seen.

**Tried.** [A notice between the two walks](bug-C2521-a-notice-between-two-walks.patch), which has the kernel drop all older answers. The case failed as before, I think because its thread seldom gets a second walk. It might help where changes are rare, which was not measured.

**Mend.** The mount cannot allow in the kernel's place, but it can have the kernel take the new mode from somebody else first. For a second after other rights were told, a request for a directory's attributes waits while the helper has that directory checked twice.
One late answer can spoil the first check, but then all older ones are dropped, so the kernel keeps the second. `-o noacl` already had such a step for its wide modes (`make_keep_mode`). Any notice makes the helper ask again. So its own request for a list is refused, which needs no notice, and its capabilities let it through. The mend covers `access(".")` too.

**A wrong first try** passed the case, and was caught by random changes and calls beside a local disk. It began with a notice, as `-o noacl` did, and then needed one check. But that notice also drops the waiting caller's answer. So where the helper could not get, 36 of 1,259 calls were judged by the old rights, against none before.
And the helper waited for its list like any caller, which held 3 of 1,324 calls up for a second. Now none of 5,946 was wrong, and the longest took 0.31 s.

**Cost.** One errand of the helper's for each change of a directory's rights that this node meets within a second of its last look. No other call makes another trip. In a later run with a change every few milliseconds, 4 of 5,462 calls took 1.0 to 1.3 s, against none of 10,262 on `968c2e3c`. That was not traced.

**What is left.** The helper needs a path from the mount's top or from a bind. If the directory is covered or has been detached, or the helper takes over 2 s, the walk is made twice as before. So it is if the mount lacks `CAP_DAC_OVERRIDE`. Under a cover the case was refused 4 times in 350, against 14 in 371 on `968c2e3c`. `access` can say yes by the old rights there, too. `so_does_a_busy_ones` is expected to fail.

**Test.** `a_busy_directory_that_another_node_opens_refuses_nobody` was refused 6 times in 389 on `968c2e3c`. `a_quiet_directorys_new_mode_counts_where_the_helper_cannot_get` fails with the first try.

**A second mend.** A walk that begins in a covered or detached directory has a link to it in `/proc`, as its working directory, its root or a descriptor. If no path leads there, the helper now goes by that link (`have_checked_twice`). `so_does_a_busy_ones` now must pass. The walk is still made twice if the helper takes over 2 s, or lacks that capability.

**One fact for all remedies.** An open file's touch and the helper's checks each had a flag of their own, so neither knew of the other's success. Now `Keeping::Surely` alone says that the kernel has the latest rights, and only a `setattr` or an errand that has succeeded sets it. The second walk and the mount's own refusal apply only while it is not set. The errands themselves are still two, since a write spoils anything but a touch, and a touch needs the file's lock.
