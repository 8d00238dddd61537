# 429. A second check of the changed tests

A model that wrote none of them read every change to an existing test, judge or step of CI from `2e3dceb7` to `b27e8e13`. It ran no test. It compared the cases as syntax trees, and found changed tests inside source files by searching for assertions. Two weakenings lack a full reason: those of C92 and C1034.

| Test | Change | Verdict |
|---|---|---|
| The case of C92 | Came into CI, failed once on a busy machine, and is now expected to fail | **Weaker, and not justified.** The refusal was not traced, and no mend was tried. No case now fails if the old mend is undone |
| The case of C1034 | Must now pass in CI, but accepts EINTR, and has lost its control on a traced mount | **Weaker.** EINTR is the mend, and an open case keeps the old demand. No reason is given for the control |
| The case of C1419 | Its half about a removed name is now a case that is expected to fail | **Weaker.** Justified: that mend let a container write (H1702), and was undone |
| A quota's count beside a snapshot (E1513) | Replaced. It must wait only on a full store. The room that it takes, and its end once the snapshot has gone, are no longer checked | **Weaker.** The new rule is justified, since a quota that waited bound nothing. Its end could still be checked |
| The case of E1228 | Replaced. The blocks must go after the next backup, not after the repair | **Demands less,** by the mend's design. But it must now pass, and checks that live blocks stay |
| Cases of A17 and E1301 | Must now pass. One accepts a refused mapping, and the other gives Slurm records of jobs | **Demand less,** as the mends do. An open case keeps E1301 without records, and A14's case asks for `-o mmap` |
| Overload cases of G461 and G470 | Marked as starving the machine | **Slightly weaker.** Justified by I1906, but no script runs them |
| The case of C651 | Must now pass, but is run by hand | **Slightly weaker** in CI, where a test in the simulator stands for it |
| The case of A1108 | Must now pass, and waits 60 s for the stop in place of 3 | Looser in time. Justified: the stop is what it tests |
| CI's cases | 11 at a time on 32 cores, from 6. `libdb5.3` and `strace` are installed | Changed load, for CI's length. No verdict is looser, and failures by chance are likelier |
| The case of E1329 | 20,000 names in place of 30,000, and 200 s in place of 600 | As strict. It still asserts that room ran out, and F1344's case has the old load |
| G1101 in the simulator | Ten more jobs change the file's mode | Justified: renames alone no longer contend. The old load stays, for 2 s in place of 30, with a tenth of the limit |
| Appellants in the simulator | A look-up must be answered, where it had to stay blocked | Justified by G29. The answer must still show the early change |
| A lock's queue and a deep rename in the simulator, the room for deposits, a chunk's list, the map's format, Berkeley DB's error, and E1303's hosts | Follow new rules. The queue's waiters come 60 ms apart | Justified by their mends |
| The simulator's reference | Marks a link that a user plants | Justified by H1310. It shares the product's `is_planted_by`, so only the new case checks that rule |
| 37 cases that were run by hand, and that of C1036 | Now in CI. Two more cases run on the older kernel | Stricter |
| Cases of A37, A1320, A1328, C14, C15, C38, C1422, C1518, D450, E1229, F23, F1409, G23, H13 and H1415, and tests of A1103, D9, E1334, G29 and H22 | Must now pass. Several check more | Stricter |
| The case of F652, and the end of a chaos run | No eviction is allowed, and a job has ten minutes | Stricter. These answer two points of [392](392-a-check-of-the-changed-tests.md) |
| Slow readers, a map that goes back, a census at an heir, and a chunk's many ranges | More variants or assertions | Stricter |
| Cases of A650, F22 and F1203, of H1415's refusals, a file's token, a killed worker, kept files and OSDs' logins | Staged more surely | As strict |
| The rigs for bad disks, repairs, locks and Slurm | Shared with new cases | As strict |

The new tests were only skimmed. These could fail by chance on a slower machine:

- B6's followers demand no zeros, which the known issues admit on a node that stalls for a second. That would be a true failure.
- D450, C1037 and G23 give a bystander 5 s, 6 s and 10 s.
- A30's case fails unless it wins a race, and E1513's count must still be running when the store is filled.

Five points were taken up within that range. CI installs `strace`, and A1320's case is back in it. F1344's purge must have lacked room, and D1756 waits for a status in place of 8 s. The cases of B383 and F7, which had come into CI, are run by hand again. The points on C92 and C1034 have been passed on.

Afterwards C92 got a steady case for its mended part, and C1034 its control, which is run by hand. Nobody else has checked those two.
