# C1754. `open(O_TMPFILE)` gives ENOENT after a cut of 20 s

State: mended

**Found by** a tester (a model), on real processes. It came with the mend of [A1100](bug-A1100-a-drain-takes-an-open-tmpfile.md).

**How it showed.** A node was cut off between the request and its answer. All eight opens failed.

**Cause.** A file with no name is queued for purging from its making. On the new connection the census came before the result, so its maker did not claim it.

**Mend.** The client makes another. Nobody can have seen the first.

**Cost.** None.

**Test.** The case of C1754.
