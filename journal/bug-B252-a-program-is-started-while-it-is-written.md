# B252. A program can be started while another node has it open for writing

State: mended, but for a limit

**How it showed.** By reading the mend of [B251](bug-B251-a-running-program-is-overwritten.md). A local disk refuses such a start with ETXTBSY. Here it succeeds, and the writer's later bytes reach the job.

**Cause.** A writer asked only as it opened the file, and no rank knew who had a file open for writing. The rank also knew of no run
- by a node that has been silent for 45 s, or has not reached the rank's new holder yet,
- of a file that has moved to a rank which the job's node does not use,
- of a file that has lost its execute bits since, or beyond a node's first 1,024 programs.

**Mend.** The guard now works both ways, and the rank stands behind it (`rank/src/programs.rs`).

| Gap | Now |
|---|---|
| A writer has it open first | Writers of executable files announce themselves too, and a node's first start asks. It gets ETXTBSY. Later starts ask nothing, since a writer would have had the announcement withdrawn |
| The writer was not announced: the file had no execute bit when it was opened, or the writer's node was silent | The rank refuses any change of the contents with ETXTBSY, after 3 s. A truncation fails at once, and written bytes are held as for any fault, until their writer has had the error |
| The runner has not reached a new holder | An `open` for writing waits for each absent session, as for a silent runner |
| The file has moved | A running program takes its lease on pages again, which brings its node to the new rank |
| Over 1,024 programs at once | The next start fails with EAGAIN |

Scripts are no longer announced, or the rank would refuse their writers. So a first start reads four bytes, which the kernel is about to read anyway.
At first an empty file counted as a script, and beside a loop of `cp` one start in ten got ENOEXEC, which a shell turns into success.

**What cannot be mended.** A job can still crash if its node has been silent for 45 s, or if the writer comes in the moment between a move and the node's arrival at the new rank, or was itself unannounced during a takeover.
A silent node cannot be told from a dead one, and a dead node must not block a file for good. Keeping the old blocks for it has the same bound. Ending the job on its own node after 45 s is the crash itself.
The other two would need every write to any file to wait for all absent sessions, against the promise that an absent client blocks only what it may have touched, or a journaled record of each run.

**Test.** The cases of B252. Five failed before; the other two guard against the mend's own dangers. H12's case now meets ETXTBSY, as on a local disk.

**Cost.** One query for a program's first start on a node in 30 s. Two messages to each rank in use for each executable file that is written. After a takeover with a dead client, overwriting an ELF file in place waits up to 45 s.
