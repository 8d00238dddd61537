# C201. A write leaves an mtime that lies in the future

State: mended

**How it showed.** A file had an mtime of next year, as from an archive. One node wrote to it, and another changed its mode before the `close`. The mtime was then still next year's, so `make` would take the file for newer than anything.
An imported file with such an mtime kept it through every write.

**Found by.** A tester of the core, and one of the operator's tools, on real processes.

**Cause.** A write that is dated before the file's ctime only added a nanosecond to the mtime, whatever that was. An import copies the mtime into the ctime.

**Mend.** Such a write starts from the ctime, if the mtime lies beyond that (`Counts::note_write`). A ctime that is over 60 s ahead of the rank's clock is first set to that clock, and an import sets none in the future.
Taking the write's own date instead was tried. The simulator refused it, since a client with a wrong clock could then date a file years back.

The first tester also saw a `close` replace an mtime that another node had set after the `write`. That stays, and is now in the documents: the contents change for other nodes at the `close`, and the times must change with them ([B10](bug-B10-contents-change-and-times-do-not.md)).

**Test.** The cases of C201, in `cases/names/times.py`, and `a_write_that_arrives_late_still_replaces_an_mtime_in_the_future`. The cases fail without the mend.

**Cost.** None was measured.

**Review.** Both cases fail on the old program and pass. `cp -a`, `tar` and Python kept past and future mtimes exactly, on mounts whose clocks were right, or off by 20 or 100 s either way. At `abacfb2`, `fstat` after a write to an imported file still showed its future mtime, and `close` then moved it. That has been mended since.
