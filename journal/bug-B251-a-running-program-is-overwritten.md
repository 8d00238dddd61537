# B251. A program that runs on another node is overwritten

State: mended

**How it showed.** `cp` over a program succeeded, and the job that ran it on another node died of SIGBUS.

**Cause.** Only the job's own kernel knew that the file was running.

**Mend.** Clients tell the ranks what they run, and a writer gets ETXTBSY ([journal 179](179-who-runs-a-program.md)). [B252](bug-B252-a-program-is-started-while-it-is-written.md) is what that does not reach.

**Test.** `cases/locks/programs.py`, of which the five that expect ETXTBSY failed before. The case of H12 now opens the file before the start, or it would no longer reach its own mend.

**Cost.** A query for each opening of an executable file for writing, and 3 s before a refusal.
