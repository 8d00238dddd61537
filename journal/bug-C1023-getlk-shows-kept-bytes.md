# C1023. `F_GETLK` shows bytes of a kept lock that were unlocked

State: mended

**How it showed.** After a loop on bytes 0 to 99 and a lock on 0 to 9, it described 0 to 99.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`. Its script is `contents/getlk-shows-bytes-that-were-unlocked.py`.

**Cause.** Only the kept parts that the question overlapped were given back, and the rank answers with a whole row.

**Mend.** A test first gives back all that is kept for the owners whose rows it meets.

**Test.** `getlk_shows_no_kept_bytes`, which fails on `938540b6`.

**Cost.** None.
