# B1022. `posix_fadvise(WILLNEED)` on a write-only descriptor hangs for 40 s

State: mended

**How it showed.** It followed a write and a seek to the end.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`. Its script is `contents/read-ahead-on-a-write-only-descriptor-hangs.py`.

**Cause.** The kernel's size is kept exact only while a file has readers. The fill waited for it to be lowered, though it was right.

**Mend.** A fill of a file with no readers is refused. A read-ahead loses nothing by that.

**Test.** `advice_to_read_ahead_on_a_writer_returns`, which fails on `938540b6`.

**Cost.** None.
