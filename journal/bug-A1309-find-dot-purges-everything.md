# A1309. `rankfs find . --delete` purges the whole file system

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** Run in a mount's `scratch`, it also removed `/archive/old`.

**Cause.** Every path began at the root, and `.` was skipped.

**Mend.** `find --delete` takes only a path that begins with `/`. `du`, `find`, `import`, `pin` and `spread` refuse one that begins with `.` or `..`.

**Test.** `a_purge_of_a_relative_path_is_refused`.

**Cost.** Scripts that gave a relative path must give it from the top.
