# C1342. `tar --atime-preserve` moves the time of an old file with two names

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** If its pages were cached, the look that follows the `open` showed the new time.

**Cause.** The mend of [A1320](bug-A1320-a-purge-misses-a-dead-nodes-reads.md) brought it. The note was stored before that look, and the old time was not cached.

**Mend.** The note keeps the time that the kernel last saw.

**Test.** `tar_restores_the_time_of_an_old_file_that_has_two_names`.

**Cost.** None: it adds no request, wait or stored byte.
