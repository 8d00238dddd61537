# A1103. A killed library program's last change can be made after it has gone

State: open

**Found by.** The model that gave changes their [deadlines](350-a-change-expires.md), in the simulator. Another showed the loss on real processes.

**How it shows.** A program of the C library is killed while its change is on the way to a rank, or waits there. The change is still made, up to 2.1 s after the program has gone. One that had been kept waiting for long has up to 34 s. A mount that is itself killed is the same.
Before deadlines there was no limit.

**What it can harm.** The change's condition holds, so it never replaces a name or bytes that a rerun has changed. But a truncation can empty a file whose directory was renamed in those seconds, and an `rmdir` can take a directory that the rerun has not used yet.
A killed mount's change has no condition if it had lost a race and its link was too slow for a confirmation.

**Cause.** A mount keeps a killed job until its changes have expired. A library's client dies with its program, so nothing is left to do that.

**Remedy.** Leave those seconds between the kill and the rerun, or use a mount.

**Test.** `a_killed_library_programs_change_is_not_made_after_it_has_gone`, which is expected to fail.
