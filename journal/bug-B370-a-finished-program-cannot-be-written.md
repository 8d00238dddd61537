# B370. A program that has ended, or a script, cannot be written

State: mended

**How it showed.** A script ran and ended on one node, which was then killed, or paused for 6 s. Rewriting it on another, as a workflow does for a retry, gave ETXTBSY. So did 2 of 10 openings of a script that a healthy node started in four loops. Both worked at `44879182`.

**Cause.** A client goes on announcing a program for 30 s after its last run, and the writer took 3 s without a withdrawal for a run. Scripts are announced too, since the kernel opens them as it does any program.

**Mend.** A runner answers when it is asked, and only its answer, or a new announcement, starts the 3 s. With answers alone, a program that four nodes kept starting held twelve writers in turn for over 5 minutes: each run was over before the next question. A writer waits for one that is silent, until it answers or has been silent for 45 s, and can be killed meanwhile. A file that does not begin as ELF is not guarded.
The writer reads those four bytes, and only if somebody has announced the file. For the runner to do so would cost each first start a read.

**Test.** The three cases of B370, which failed before, and `a_run_is_in_doubt_until_its_runner_answers`.

**Cost.** One more query and a read, for a file that another node has run lately. If a node that does run the program stays silent for 45 s, a writer that came earlier now goes ahead, as a later one always did ([B252](bug-B252-a-program-is-started-while-it-is-written.md)).
