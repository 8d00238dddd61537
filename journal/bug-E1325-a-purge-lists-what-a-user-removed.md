# E1325. A purge lists files that a user has removed

State: mended

**Found by.** A tester, which was a model, on real processes: `tools/purge-lists-what-a-user-removed.py`.

**How it showed.** It printed and counted six such files as its own.

**Cause.** A name that had gone was always put down to an earlier sending of the batch.

**Mend.** It is so only if the batch may have run before, as when its rank has changed holders meanwhile. Then nothing tells the two apart, and a complete list matters more.

**Test.** `a_purge_does_not_list_what_a_user_has_removed`.

**Cost.** None: it adds no request, wait or stored byte.
