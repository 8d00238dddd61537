# B2005. Thousands of confirmed changes of one file all but stop

State: mended

**Found by.** A maintainer, a model, in the case of [C112](bug-C112-held-up-changes-keep-their-retries-out.md): 50 of its 11,700 calls returned in a minute. The mend of [A1103](bug-A1103-a-killed-library-programs-change-lands-late.md) brought it.

**Cause.** A change reads what it changes, so each waited as a reader before it was even asked about. There was then only one question at a time, and its end woke all the others.

**Mend.** A change that will be asked about waits as a reader only just before its commit, since it shows nothing until then (`rank/src/callers.rs`). So the questions are put side by side, and each waits for the one before it.
A lease in one's reply then had to be revoked, which made all the later questions void. So none is given while others are in line. In the simulator, 800 changes by 40 programs beside a reader took 9,084 questions before that, and 1,226 after.

**Cost.** That lease.

**Test.** `thousands_of_confirmed_changes_of_one_file_are_asked_about_side_by_side` did not end in its 7 s before. Its 12,000 changes now take 196 ms of the rig's time, and one question each. `a_change_does_not_make_the_answer_of_the_next_in_line_void` is for the lease. C112's own case was not run again by this mend's author.
