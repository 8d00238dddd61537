# H1524. A capability leads through a closed directory whose check is slow

State: mended

**How it showed.** The case of [H501](bug-H501-a-capability-passes-lent-names.md) failed 3 of 7 times on a loaded emulator: a user with a capability read a file below another's directory of mode 0700.

**Found by.** That case. It was first taken for a regression, but `938540b6` has it too.

**Cause.** A privileged walk was forgotten after 50 ms without a new check. So if the mount was held up in the middle of one, the lent names of that directory were not recalled.

**Mend.** Such a walk is kept until its thread is seen to have left its call, as the other kinds are.

**Test.** The case of H1524 stops the mount during the checks. In trials of that staging, 8 of 60 reads got through on `938540b6`, 3 of 60 just before the mend, and none of 60 after it. A second trial on `938540b6` gave 3 of 60. The case itself is a weak guard: it caught that build in only one run of five. Pausing only the rank showed nothing, since a check waits just 25 ms for it.

**Cost.** A privileged thread that stays in its call keeps the directories that are closed to it from being lent.
