# A312. A dead node's uploads keep the store full for ten minutes

State: mended

**How it showed.** A mount died with half of a small pool uploaded and not committed. Four minutes later every write still gave ENOSPC.

**Cause.** A full store [evicted a silent client](195-evicting-for-somebodys-sake.md) only if a purge was waiting for it, and nothing had been deleted.

**Mend.** While writes are refused, every client is evicted after 45 s of silence.

**Test.** `dead_nodes_uploads_do_not_keep_the_store_full`. Its first form failed once after the mend. It went by the disk's use, which counts unfinished uploads, and so could kill the mount before it had
stored as much as the case wanted back. That cause was inferred: in five listings of the pool, every block went with the eviction. It now waits for whole blocks.
