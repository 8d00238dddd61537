# B2103. Half a program is started while its writer's node is silent

State: mended

**Found by** a tester (a model), on real processes: four times in 54 random faults. `938540b6` has it too. It is [B252](bug-B252-a-program-is-started-while-it-is-written.md) the other way round.

**How it showed.** A node paused for a few seconds while it installed a program. A start on another node succeeded, where ETXTBSY is promised, and died of SIGSEGV.

**Cause.** A writer that did not answer within a second was taken to have closed the file.

**Mend.** A start waits for a silent writer, as a writer waits for a silent runner: until it answers, is evicted, or has been silent for 45 s (`client/src/client/programs.rs`).

**Cost.** If a node dies with a program open for writing, that program's starts wait: 45.2 s in one run, where they took about a second. `a_dead_writer_holds_up_a_start_only_briefly` demanded the short wait, which is the bug. It was replaced by `an_evicted_writer_holds_up_no_start`, with the same limit, and by `a_dead_writer_holds_up_a_start_for_under_a_minute`, which is run by hand.

**What is left.** A writer that has been silent for 45 s, by B252's proof. And a writer that has yet to reach its file's new holder, after a takeover or a move, since only the old one knew of it. One that is not silent does so within a few trips ([B2106](bug-B2106-a-moved-program-forgets-its-writer.md)).

**Tried and failed** ([the patch](bug-B2103-wait-for-the-absent.patch)). A successor took each session that was not back for a writer of every file. The open case then passed. But with one dead node, the start of a program that this node had never seen took 45.1 s, against 0.6 s. That breaks promise 17 at each loss of a rack.
A list of written programs in the ledger, like that of [running ones](416-a-list-of-running-files.md), could mend it. That was not built.

**Test.** `half_a_program_is_not_started_while_its_writers_node_pauses` failed before. `half_a_program_is_not_started_while_its_writers_node_misses_a_takeover` is expected to fail.

**The last mend.** The writer's [hidden lock](482-programs-are-hidden-locks.md) is in the same record as the file's making, and as each change of it. The case that was expected to fail passes. Half a program can be started only once its writer has been evicted, as after any writer's death.
