# A111. The exit helper outlives its program

State: mended

**How it showed.** The store stalled during an exit handler's upload, and the program was killed. Its helper stayed, with the descriptors that it had inherited. So a reader of the program's pipe never saw its end.

**Cause.** The helper of [A56](bug-A56-library-hangs-in-an-exit-handler.md) waits through an outage, and nothing told it that nobody wanted its answer.

**Mend.** It ends as soon as its output has no reader.

**Test.** The case `exit_helper_outlives_its_program`.

**Cost.** None.

**Review.** By reading only. The program keeps the pipe until the helper has ended, and other helpers do not inherit it, so no helper ends too soon or keeps another. A child that the program forks just then, and that runs no other program, keeps the helper until it ends itself.
