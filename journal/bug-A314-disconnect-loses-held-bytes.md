# A314. `rankfs_disconnect` loses the bytes that are held for a full store

State: open

**How it showed.** It gave ENOSPC, and the 3 MiB that `rankfs_write` had accepted never landed.

**Cause.** They live in the program's own memory. To wait would hang `program; rm output`, and the library cannot see the status that its program will exit with. A program that wants them kept can repeat `rankfs_sync` until it succeeds.

**Test.** `held_bytes_outlast_a_disconnect`, which is expected to fail.
