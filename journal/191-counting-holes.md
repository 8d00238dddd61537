# 191. Counting holes

**The problem.** `cp` and `tar -S` look for holes only if `st_blocks` is less than the size, and then trust `SEEK_DATA`. So `stat` needs a count, with no request of its own ([C290](bug-C290-copies-fill-holes.md)).

**Where it lives.** In the core, as the bytes that are *not* stored. Zero then means "as before", for rows of the first release, for files without contents and for every dense file, whose rows do not grow.
The byte that said whether there are extended attributes became an enum, whose third variant has the count (`proto/src/attr/stored.rs`).

**Truncations.** A cut of any size is one record, and its chunks are swept later. The first plan was to count the bytes of every stored chunk, and let the sweep take them off. That is exact in the end.
But the count is in each change's result, a replay must repeat that, and a successor does not sweep in step with its replays. So the cut does it all: it reads up to four chunks, and beyond that assumes that the file's
earlier holes lay inside the cut. That is exact for a file that had none, and for a truncation to zero. Otherwise `st_blocks` can stay too large. It is never too small, which the simulator's reference checks at every `stat`.

**Seeking** commits this client's writes, has the kernel write mapped pages back, and goes by the rank's extents. If any write is still not committed, as on a full store, or the count is zero, the whole file is data.
So a sparse file of the first release shows no holes, and costs no request.

**No file with a size shows zero blocks.** GNU tar takes such a file for one hole without seeking, and stores through a mapping are not counted until they are written back. The mount also shows no holes in `st_blocks` while a file may have such stores.

**Result.** A copy of 4 bytes after a hole of 256 MiB took 257 MiB of the store, and now takes under one. A file of 1 TiB with three runs of data keeps exactly those through `cp` and `tar -S`.

## Review
No false hole was found. About 2,200 rounds mixed stores through a mapping, writes, appends, punches, truncations and another node's writes, and then copied by seeks, `cp`, `tar -S`, `bsdtar` or `rsync -S`. 115,130 seeks raced four writers.
A full store, a mapping of 400 MiB, a snapshot and a sealed tree held too. But holes to the byte made GNU tar write corrupt archives ([A362](bug-A362-tar-writes-a-corrupt-archive-of-a-sparse-file.md)), so seeks now go by sectors.
The simulator's reference is as strict as before about all but the new count, which it bounds from one side.
