# C2542. A job's open directory slows each of its requests

State: mended

**How it showed.** A trace of the mount under `tar -C` had an opening of `/proc/PID/statm`, two reads of it and a read of `fdinfo` before each of 23,000 requests. None took the fast path. `du` keeps `..` open in the same way.

**Cause.** `tar` keeps its directory open and never lists it, so it [could lock it](bug-C14-directory-flock-is-local.md) at any time. The look for that lock first made sure that the caller was not in `execve`, where other looks block. A child of the opener went through another thread as well.

**Mend.** Once a descriptor's `fdinfo` has been opened, one read of that shows that it still leads to the directory and has no lock. That read never blocks, so it needs no guard and no other thread, and the fast path makes it too. Anything else that it shows leads to the whole look, as before.

**A first form was taken out** ([the patch](bug-C2542-one-read-for-an-open-directory.patch)). It read each descriptor once for each opening of its directory, and so brought [F19](bug-F19-open-directories-cost-their-square.md) back: beside a hundred openings, a `mkdir` made 25,000 reads. Each is now read once for all of them, and that `mkdir` makes 612.

**Test.** `a_jobs_own_open_directory_costs_about_a_look_a_trip`. A `stat` of ten trips, four of them for access lists, took 26 reads in `/proc`, and takes 11.

**What is left.** One read a trip for each such descriptor, which is C14's cost.
