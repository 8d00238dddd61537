# A2370. `F_GETLK` blames a stranger

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** It gave another node's process number, which named an innocent process here.

**Cause.** The rank's answer was passed on as it was.

**Mend.** The number is 0 unless this mount has that lock.

**Test.** `getlk_names_only_a_process_of_its_own_node`.
