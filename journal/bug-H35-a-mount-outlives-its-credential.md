# H35. A mount that outlives its credential hangs for ever

State: mended

**How it showed.** In a review of [H26](bug-H26-certificates-never-expire.md). Once its credential had ended, each call on a mount waited, and so did the `fsync` of bytes that could never be sent.

**Cause.** The refusal is part of the handshake, so the client's machine saw only closed connections, and dialed again.

**Mend.** If a daemon refuses the credential for its date, and the client's own calendar agrees, the client gives up as after a revocation. Calls give EACCES, and what was not safe gives EIO. Neither clock does that alone.

**Test.** The case `a_mount_that_outlives_its_credential_hangs`.

**Cost.** If a client and a daemon both started with clocks beyond the credential's end, that client fails where it would have waited. One that started with its clock behind waits for so much longer. Its log says why.

**Review.** Somebody else let a credential end while its mount was connected and busy. Within a second or so a wait for a lock gave EACCES, and a job that wrote and synced got EIO. A later `msync` gave EACCES. All 2,603 files that had been synced were there, `umount` returned, and another node got the mount's lock 45 s after the end. Nothing was found.
