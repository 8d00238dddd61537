# C1016. A file that the library has unlocked and closed stays locked for 45 s after its program

State: mended

**How it showed.** A program locked and unlocked 20 times, closed the file, and ended with no `rankfs_disconnect`.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`.

**Cause.** Only a close that ended record locks gave back what the client kept.

**Mend.** The end of an opening gives back its kept `flock` too.

**Test.** `a_closed_file_of_the_library_keeps_no_flock`, which fails on `938540b6`.

**Cost.** Such a close waits for one request.
