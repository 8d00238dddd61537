# A362. `tar -S` writes a corrupt archive of a sparse file

State: mended

**How it showed.** `tar -Sc` of a file with a few bytes here and there exited with 0. `tar -t` then failed on the archive, and Python's `tarfile` unpacked other bytes with no error. GNU tar itself unpacked it rightly, which hid it. A file that was filled through a mapping can have a hole at each zero byte, so it need not look sparse.

**Found by.** A review, on real processes. It came with the mend of [C290](bug-C290-copies-fill-holes.md), and was in no release.

**Cause.** `SEEK_DATA` and `SEEK_HOLE` showed holes to the byte. GNU tar pads each run to 512 bytes, but leaves that out of the member's size, since no disk has other runs.

**Mend.** A seek takes each sector of 512 bytes that has any data for data.

**Test.** The case of A362, in `cases/contents/holes.py`. The differential test requires whole sectors.
