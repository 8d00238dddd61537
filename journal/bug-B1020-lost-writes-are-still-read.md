# B1020. Lost writes are still read on the writer's node

State: mended

**How it showed.** A write was refused at its `fsync`. 21 s later that node still read those bytes, also through another descriptor.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`. Its script is `contents/lost-writes-are-still-read.py`.

**Cause.** The mount looked for losses only at an `open` or a lock.

**Mend.** The client tells it of each file that loses writes (`PageNews::Lost`), and it drops the pages and renews the size. An `fsync` that reports a loss waits for that drop. After a refusal such as ETXTBSY the writer can still read, and gets what the file has.

**Test.** `lost_writes_are_not_read`, which fails on `938540b6`.

**Cost.** None.
