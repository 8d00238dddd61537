# B2004. A killed helper is not replaced while one of its threads waits

State: mended

**Found by.** A tester (a model), who killed the helpers again and again under load. All jobs stalled for 30 to 60 s, and no byte was wrong.

**Cause.** No signal ends a wait for a file's lock. So the killed helper kept its pipes, and the mount went on giving it errands.

**Mend.** Each second that an errand is unanswered, the mount looks whether the helper's first thread has ended. If so its errands fail, and the next starts a new helper (`mount/src/kernel/helper.rs`).

**Cost.** That look. Not measured.

**Test.** `a_killed_helper_is_replaced_while_one_of_its_threads_waits_for_a_lock`. Its first form failed before. The tester's load was not run again.
