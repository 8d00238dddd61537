# F3443. Each deletion that S3 throttles costs a backup 24 s

State: open

**Found by** a tester, which is a model, in the mend of [F3155](bug-F3155-a-late-deletion-in-s3-breaks-a-backup.md), which causes it.

**How it showed.** With one DELETE in ten answered by `503 SlowDown`, freeing 600 blocks took 75 s. It took 8 before.

**Cause,** by reading. `send_within` (`admin/src/backup/medium/bucket.rs`) counts such an answer as none, and each deletion that had none is outwaited.

**A mend to try.** Outwait once, before the next write. It was found too late to be built.

**Test.** None.
