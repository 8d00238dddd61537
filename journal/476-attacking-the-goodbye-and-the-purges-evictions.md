# 476. Attacking the goodbye at exit, and a purge's evictions

A model that did not write them tried [G2340](bug-G2340-steady-deaths-stall-a-purge.md)'s two changes on real processes, on a busy machine.

| Tried | What happened |
|---|---|
| A stream of `fopencookie` over the library, left for `exit` to flush | **Its last line was lost,** which `bec01b4e` stored. `exit` flushes after `.fini_array`. The goodbye's author has since moved it |
| The same on RADOS | The program hung. Its author found that `bec01b4e` does too |
| A forked child that exits | Its parent's client went on |
| An exit with a lock | The lock was free within 3 s |
| An exit beside four writing threads, with every OSD stopped | It ended in about 2 s, with status 0, in 6 of 6 runs |
| The same within 0.3 s of their start | 7 of 70 runs crashed, and 5 of 70 of `bec01b4e`. That is [A108](bug-A108-exit-while-librados-starts.md)'s limit |
| `top --by job` beside short-lived readers and writers, and one long reader | Each job showed its bytes, in all nine looks. The figures were not checked against a count |
| `find --older-than 30d --delete` beside two mounts that were paused for 56 s | It evicted both, and ended. One had a file open for writing elsewhere, and went on with nothing lost. The other had an old file of that tree open for reading: **the file was removed, and that mount stopped.** This is the design, and took ten minutes of silence before |
