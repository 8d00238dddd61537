# B2424. A script becomes half a program as it is started

State: mended, but for a second reader's pages

**Found by** a tester (a model), on real processes, with no fault. By reading, `bec01b4e` has it too.

**How it showed.** Two nodes overwrote one file, now with a script and now with an ELF program, while others started it. Of about 290 starts one died of SIGSEGV, and two gave ENOEXEC.

**Cause.** A script takes no lock. The kernel reads the first bytes only after the opening, and by then they were half a program's.

**Mend.** An opening that was made to run a script refuses first bytes that are ELF, with ETXTBSY (`client/src/file/programs.rs`). A writer did have the file open during that start.

**What is left.** If another process of the node reads the new first page in that moment, the start finds it in the cache, and asks nothing. That was not seen.
ENOEXEC stays: it is a script that was emptied as it started, which its interpreter can meet on a local disk too.

**Test.** `a_script_that_becomes_half_a_program_as_it_is_started_is_not_run`.
