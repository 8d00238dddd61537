# B2421. A program that nobody runs gives ETXTBSY, or keeps its writer waiting

State: mended

**Found by** a tester (a model), on real processes, in three ways.

**How it showed.** `cp` over a program failed after 90 s: when all daemons were away for that long, beside a stranger that reached only the monitors after a handover, and after a move and a handover that the runner had missed. A node that fell silent within 30 s of a run also held a writer up for 45 s.

**Cause.** A rank knew only that somebody might run the file, and the client turned that doubt into an error after 90 s.

**Mend.** [Hidden locks](482-programs-are-hidden-locks.md) say who it is, a doubt is only ever waited out, and an idle lock is passed at once.

**Test.** The cases of B2421, and `programs::a_client_that_only_appeals_is_never_passed_and_its_rival_only_waits` in the simulator.
