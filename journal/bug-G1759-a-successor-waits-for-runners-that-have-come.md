# G1759. After a handover, overwriting a program that has just moved waits 45 s

State: mended

**Found by** a tester (a model), on real processes. It came with [the list of running files](416-a-list-of-running-files.md), and was never released.

**How it showed.** A program ran, ended, and was renamed to another rank. That rank was handed over, and `cp` onto the file then took 45 s.

**Cause.** The arrival of the last runner was noted only in memory, so the successor waited for runners that it could not name.

**Mend.** That is journaled too.

**Cost.** One record.

**Test.** The case of G1759.
