# G2340. If clients keep dying, `find --delete` and a second import almost stop

State: mended

**How it showed.** A program of the C library was killed once a minute, or merely exited without `rankfs_disconnect`. A purge then dealt with 14 names a second, where it does 25,000, and an import replaced 512 files in 21 minutes.

**Cause.** Each batch takes a census, which waits for every session. A command's census was not among the reasons to evict a silent client after 45 s, so each batch waited ten minutes for whoever had died last. And a program that exited looked like a node that is cut off.

**Mend.** That census is now such a reason (`rank/src/background/mod.rs`). And the library ends its clients' sessions as the program exits (`capi/src/exit.rs`).

- The goodbye is not in `atexit`. A handler that the program had registered before it connected would run after ours, and find its client closed.
- **My first version ran it from `.fini_array`, and lost data.** A tester, a model, put a stream of `fopencookie` over the library and returned from `main`. `exit` flushes streams after all destructors, so the last line was refused, with a status of 0. The destructor now only queues a last handler, which does that flush itself first.
- It saves no bytes of open files. On RADOS a write at exit needs another process, and the header has always said to close files first.
- A call that another thread makes meanwhile may fail. That thread is held, so that it cannot change the exit status.

**Not chosen.** Passing over a silent client without evicting it would never wait, but would remove the names of files that a live node has open.

**Left as it was.** The freeing of deleted files still waits ten minutes for a dead client, unless room is short. Its rounds take a million files each.

**Cost.** A node that is cut off for 45 s during a purge loses its locks, as it would beside a seal. A batch still waits up to 45 s for a killed program, or 66 s at a crowded rank.

With one killed program, the purge of 100,000 names took 49 s, where it had taken 607. That was one run of a debug build, on a busy machine. It ended before the second death, so a steady stream of them was not measured.

**Tests.** `expiry::a_purge_waits_for_a_dead_client_only_until_it_may_be_evicted` in the simulator, and the cases of G2340 in `cases/failures/long_waits.py`.
At first the simulator's test also passed without the mend, since scripted scenes evict after 45 s whoever waits. It now has the real limit.
