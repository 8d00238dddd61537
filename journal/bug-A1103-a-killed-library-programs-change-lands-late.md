# A1103. A killed library program's last change can be made after it has gone

State: partly mended

**Found by.** The model that gave changes their [deadlines](350-a-change-expires.md), in the simulator. Another showed the loss on real processes.

**How it shows.** A program of the C library is killed while its change is on the way to a rank, or waits there. The change is still made, up to 2.1 s after the program has gone. One that had been kept waiting for long has up to 34 s. A mount that is itself killed is the same.
Before deadlines there was no limit.

**What it can harm.** The change's condition holds, so it never replaces a name or bytes that a rerun has changed. But a truncation can empty a file whose directory was renamed in those seconds, and an `rmdir` can take a directory that the rerun has not used yet.
A killed mount's change has no condition if it had lost a race and its link was too slow for a confirmation.

**Cause.** A mount keeps a killed job until its changes have expired. A library's client dies with its program, so nothing is left to do that.

**Mend.** The library's removals, renames, truncations and holes are always [confirmed](350-a-change-expires.md), and from the question on nobody may read what they change (`rank/src/callers.rs`). The last message before a commit can always be on its way at the kill. But nobody can then tell that the change was not made at the question, while its program lived.

**Cost.** A second trip for each of those calls, for which their readers wait, at first 200 ms at most. Not measured.

**What is left.** A killed mount's changes, and the library's that destroy nothing, such as `mkdir` or `chmod`. The same mend would serve, with a second trip for every change. There was no time to try that, and it has no test. Leave those seconds between the kill and the rerun.

**Test.** `a_killed_library_program_changes_nothing_that_has_been_seen_since`, in the simulator. Its first script is that of the test which was expected to fail.
