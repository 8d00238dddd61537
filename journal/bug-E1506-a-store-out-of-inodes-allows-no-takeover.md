# E1506. A local store that is out of inodes allows no takeover

State: mended

**How it showed.** A job used up the inodes of the disk, and the holder was killed. No monitor could write the rank map, so `rm -r` waited for ever.

**Found by.** A tester, which is a model, by `store/a-local-store-out-of-inodes-allows-no-takeover.py`.

**Cause.** The reserve counted only bytes.

**Mend.** An eighth of the inodes, and at most 65,536, are reserved too. Each of the others counts as room for one block, so `df` and `status` show the shortage.

**Test.** The case of E1506, which fails on `938540b6`. The script passes with its disk in memory. On a busy disk its job had not filled the store in the 40 s that it allows.

**Cost.** None.
