# E1313. `import --tree` refuses a listing's symlinks and empty files

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** Each that had changed at the source was said to have been written in rankfs.

**Cause.** A listing stamped nothing.

**Mend.** It stamps those, as `--tree` does its copies.

**Test.** `a_tree_replaces_the_symlinks_and_empty_files_of_a_listing`.

**Cost.** None: it adds no request, wait or stored byte.
