# B2561. A cold stream is read at a third of tmpfs's rate, and at a sixth with `O_RDWR`

State: mended

**How it showed.** One job read 0.98 GB/s from the local store in memory, and 0.55 with `O_RDWR`. tmpfs gave 3.15.

**Cause.** The job's own thread did the kernel's reading ahead, and the mount kept originals page by page.

**Mend.** The helper reads ahead, and originals are kept in runs ([518](518-reading-ahead-of-a-stream.md), which also says what is still slow). It gains a quarter, and a half with `O_RDWR`, so the goal of 0.6 is still missed.

**Test.** `cases/contents/streams.py`.
