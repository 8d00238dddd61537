# A314. `rankfs_disconnect` loses the bytes that are held for a full store

State: mended

**How it showed.** It gave ENOSPC, and the 3 MiB that `rankfs_write` had accepted never landed.

**Cause.** They live in the program's own memory, and the disconnect did not wait for them.

**Mend.** It waits, as `umount` does, until they have landed or their file has been removed or emptied. `rankfs status` names the wait.

**The other option,** on paper, was to refuse the disconnect and keep the client. Nearly every program would then exit, and lose the bytes all the same.

**What it costs.** `program; rm output` waits for room if the program leaves a file whose close has failed. Unlike an exit that waits, it can be killed.

**Tests.** The two cases of A314 in `cases/store/full.py`.
