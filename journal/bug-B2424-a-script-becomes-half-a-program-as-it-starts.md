# B2424. A script becomes half a program as it is started

State: mended

**Found by** a tester (a model), on real processes, with no fault. By reading, `bec01b4e` has it too.

**How it showed.** Two nodes overwrote one file, now with a script and now with an ELF program, while others started it. Of about 290 starts one died of SIGSEGV, and two gave ENOEXEC.

**Cause.** A script takes no lock. The kernel reads the first bytes only after the opening, and by then they were half a program's.

**Mend.** An opening that was made to run a script refuses first bytes that are ELF, with ETXTBSY (`client/src/file/programs.rs`). A writer did have the file open during that start.

**A second mend.** If another process of the node had mapped or read the new first page in that moment, the start found it in the cache, and asked nothing. So the opening that starts a script now goes round the cache, which costs each start one read of 256 bytes.
Answering that from the bytes seen at the opening would spare the rank, and was not built: a wrong first line would be worse than this bug.

ENOEXEC stays: it is a script that was emptied as it started, which its interpreter can meet on a local disk too.

**Test.** `a_script_that_becomes_half_a_program_as_it_is_started_is_not_run`, and the case of B2424, which holds the start with fanotify. It ran the program on `968c2e3c`.
