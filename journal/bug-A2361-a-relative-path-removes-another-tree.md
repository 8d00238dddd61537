# A2361. A relative path removes another tree

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** In `/mnt/lab/trial`, `rankfs fs rm -r results` removed `/results`.

**Cause.** The commands had four rules for paths between them.

**Mend.** One rule, in [journal 472](472-one-rule-for-paths.md).

**Cost.** A relative path outside every mount is refused, where it began at the root.

**Test.** `cases/tools/typed_paths.py`.
