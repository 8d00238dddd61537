# C1516. A program that has ended gives ETXTBSY, if its node is silent and a writer was refused before

State: mended

**How it showed.** A writer was rightly refused. The runner's mount paused for 6 s, and the program was killed and reaped. The next writer was refused too, where it should wait.

**Found by.** A model's record of clients under faults.

**Cause.** A runner's answer that it still runs never aged.

**Mend.** It counts for a second. Then the runner is asked again, and the writer waits for that answer.

**Test.** The case of C1516, which failed on `938540b6`.

**Cost.** A question each second while a writer waits.
