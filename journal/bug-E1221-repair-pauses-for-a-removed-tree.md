# E1221. `repair` pauses rank 0 of a sound cluster, again and again

State: mended

**Found by** a tester (a model), with `recovery/repair-pauses-a-sound-cluster.py`.

**How it showed.** A sealed tree under a quota had been removed, and was still in use. `check` was clean, and each `repair --yes` paused rank 0.

**Cause.** Such a tree has a hidden name in the root, and stays charged to its old quota. The repair took that for a mismatch.

**Mend.** It passes over hidden names there, as the audit does.

**Test.** `a_removed_tree_under_a_quota_needs_no_repair`.

**Cost.** None: it adds no request, wait or stored byte.
