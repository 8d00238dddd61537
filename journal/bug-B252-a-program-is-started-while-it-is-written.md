# B252. A program can be started while another node has it open for writing

State: mended

**How it showed.** By reading the mend of [B251](bug-B251-a-running-program-is-overwritten.md). A local disk refuses such a start with ETXTBSY. Here it succeeds, and the writer's later bytes reach the job.

**Cause.** A writer asked only as it opened the file, and no rank knew who had a file open for writing. The rank also knew of no run
- by a node that has been silent for 45 s, or has not reached the rank's new holder yet,
- of a file that has moved to a rank which the job's node does not use,
- of a file that has lost its execute bits since, or beyond a node's first 1,024 programs.

**Mend.** The guard now works both ways, and the rank stands behind it (`rank/src/programs/`).

| Gap | Now |
|---|---|
| A writer has it open first | Writers of executable files announce themselves too, and a node's first start asks. It gets ETXTBSY. Later starts ask nothing, since a writer would have had the announcement withdrawn |
| The writer was not announced: the file had no execute bit when it was opened, or the writer's node was silent | The rank refuses any change of the contents with ETXTBSY, after 3 s. A truncation fails at once, and written bytes are held as for any fault, until their writer has had the error |
| The runner has not reached a new holder | An `open` for writing waits for each absent session, as for a silent runner |
| The file has moved | A running program takes its lease on pages again, which brings its node to the new rank |
| Over 1,024 programs at once | The next start fails with EAGAIN |

Scripts are no longer announced, or the rank would refuse their writers. So a first start reads four bytes, which the kernel is about to read anyway.
At first an empty file counted as a script, and beside a loop of `cp` one start in ten got ENOEXEC, which a shell turns into success.

That left the moment between a move and the node's arrival at the new rank, and an unannounced writer during a takeover. Now [the ledger lists the files that run](416-a-list-of-running-files.md), and a listed file moves only once its new rank has listed it.

**What cannot be mended.** A job can still crash if its node has been silent for 45 s, to the monitors too ([B2105](bug-B2105-an-appellants-program-is-overwritten.md)).
A silent node cannot be told from a dead one, and a dead node must not block a file for good. Keeping the old blocks for it has the same bound. Ending the job on its own node after 45 s is the crash itself.
`programs::a_silent_runner_keeps_its_program_busy` is expected to fail.

**Test.** The cases of B252. Seven failed before their mends; the other two guard against the mend's own dangers. H12's case now meets ETXTBSY, as on a local disk.

**Cost.** One query for a program's first start on a node in 30 s. Two messages to each rank in use for each executable file that is written. After a takeover with a dead client, overwriting a program that had lately run waits up to 45 s, as it does after a move with a dead runner. A program's first start in the cluster waits for one append, and its move for one more.

**Review.** A reader who wrote none of it attacked this mend with those of B5, A140, B24 and B44, on real processes and the local store, for about 20 minutes. Ceph and older kernels were not tried.
That found [B423](bug-B423-a-waking-thread-hides-io-uring.md), [H420](bug-H420-io-uring-keeps-set-uid.md), [B422](bug-B422-io-uring-is-refused-for-ever.md), [A423](bug-A423-io-uring-waits-for-room.md) and [C420](bug-C420-a-snapshots-program-is-busy.md).
The cost above is real: after a takeover, `strip` waited 43 s for a dead client that had never seen its file.

These held. 5,840 starts on two nodes beside a third's loop of `cp`, some through takeovers, all ran whole programs. A mapped counter under a lock reached 4,503 exactly, and three nodes' interleaved stores and writes were all kept in 4,260 rounds,
both through takeovers and with stopped helpers. An unlock passed on the stores of a file that was removed, leased, executable or of mode 0, as did a rename and a link. `fio` verified six kinds of io_uring load at depth 16.
The changed tests are as strict: the append that is repeated after EAGAIN must still land after the other node's, and the report of a rough history is still reached.

**The last mend.** Runs and writers are [hidden locks](482-programs-are-hidden-locks.md). A silent runner is evicted before its program changes, and its node then stops, so no job runs on mixed code. `a_node_whose_running_program_was_overwritten_after_its_eviction_stops` failed before, and so did the rank's test that was expected to. That one is now `programs::a_silent_runner_is_evicted_before_its_program_changes_and_then_stops` in the simulator.
