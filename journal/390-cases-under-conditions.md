# 390. Cases under conditions

**Problem.** Most new bugs lay where two features meet, each of which had been tested alone.

**What was built.** `cases/run --under CONDITION` repeats any case with its two mounts confined, squashed or unable to trace, on a tree whose rank has just been drained, on the first release's store, or on RADOS. `cases/conditions.txt` names the pairs that CI runs.

## The first run
232 steady cases of the mount and the library, at `ef6477cf`, on a busy machine. The other cases, and RADOS, were not run.

| Condition | Failed | What the failures were |
|---|---|---|
| Confined | 26 | All the harness's, by their messages |
| Squashed | 26 | The same, or cases that need root |
| Drained | 31 | The same, or cases that signal every rank's holder, which a retired rank lacks. In C7's, the top was open to the stranger |
| Upgraded | 28 | 22 that also fail confined. The other six were not traced |
| Untraced | 27 | **Leads.** 18 fail on `938540b6` too |

Four conditions put the mounts in a subdirectory. A case that makes a mount of its own, or uses the library, still sees the whole tree, and so misses its files. Four cases of LMDB also failed in the first two runs, because it was not installed.

Of the untraced, five had come with that day's rule for unknown callers: four tore `O_APPEND` records, and in one a stranger waited for a directory's lock. Four could not be staged.
The 18 older ones are appends by flag, a record lock that outlives its process, an old size, and working directories that do not follow another node's move.
