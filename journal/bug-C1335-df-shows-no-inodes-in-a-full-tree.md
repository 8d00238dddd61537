# C1335. `df -i` shows 100% in a tree that has no limit on files

State: mended

**Found by.** A tester, which was a model, on real processes. It has no script.

**How it showed.** The tree's bytes were used up, and empty files could still be made.

**Cause.** Free inodes were derived from the quota's free bytes.

**Mend.** They are derived from the store's.

**Test.** `a_tree_with_no_bytes_left_still_has_inodes`.

**Cost.** None: it adds no request, wait or stored byte.
