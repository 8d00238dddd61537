# 166. A late write is kept, or else reported

A killed job's last commit goes beneath what others have written since, by a bounded history. Four bounds could drop its bytes where nobody else had written, with no error ([A140](bug-A140-a-killed-jobs-records-are-dropped.md)).

| Bound | Now |
|---|---|
| Later writes cut the commit into over 128 parts | **Kept.** The rank refuses it, and the client halves the piece and uploads both halves. It can, since it [still has the bytes](165-keeping-bytes-until-their-commit.md) |
| Old changes of a chunk are joined; old cuts are joined; a mapping's write-back fills its gaps | **Reported.** The change is marked as rough. The rank refuses a late commit that such a change overlaps. The client sends it again all the same, logs an error, and fails the file's next `fsync` |

The mark is the top bit of a stored version number, so rows keep their format. Changes that an earlier release joined have no mark.
A refusal carries the news because it needs no new kind of result, and costs a round trip only in these cases.

## Options that were dropped, on paper
- **Report every late write that is hidden at all.** That is what a rerun does on purpose, so an `fsync` after any kill would fail.
- **Guess roughness from the distance between versions.** It misses mappings, and fires for any rerun that writes a large file.
- **Keep a killed job until its commit.** That is exact, but a killed job must go in 200 ms whatever is down.
- **An exact history.** It needs rows without bound.

The report can be a false alarm: a rerun that really replaced every byte, in over 128 commits to one chunk, looks the same. So it does not refuse a `rename` of the file.
