# B2106. A program that moves to another rank is started beside its live writer

State: mended

**Found by** a tester (a model), on real processes. It is older than [B2103](bug-B2103-half-a-program-is-started.md)'s mend.

**How it showed.** With no fault. A node had a program half written and open, and was idle. The file was pinned or renamed to a rank which that node did not use. A start elsewhere then died of SIGSEGV, where ETXTBSY is promised.

**Cause.** A client announces its uses only to the ranks that it has sessions with. A move sent the file's runners to the new rank, and not its writers.

**Mend.** It sends the writers too (`send_writers_after` in `rank/src/programs/mod.rs`). The move does not wait for them, so the time until a writer has arrived belongs to what is left of B2103.

**Cost.** One message, and perhaps one session, for each writer of a program that moves. Not measured.

**Test.** `handles::a_program_that_is_open_for_writing_stays_busy_when_it_moves` in the simulator, which failed before.
