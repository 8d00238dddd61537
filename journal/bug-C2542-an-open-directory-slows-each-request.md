# C2542. A job's open directory slows each of its requests

State: open

**How it showed.** A trace of the mount under `tar -C` had an opening of `/proc/PID/statm`, two reads of it and a read of `fdinfo` before each of 23,000 requests. None took the fast path.

**Cause.** `tar` keeps its directory open and never lists it, so it [could lock it](bug-C14-directory-flock-is-local.md) at any time. The look for that lock first made sure that the caller was not in `execve`, where other looks block. A child of the opener went through another thread as well.

**Tried, and taken out** ([the patch](bug-C2542-one-read-for-an-open-directory.patch)). Once a descriptor's `fdinfo` has been opened, one read of that shows that it still leads to the directory and has no lock. That read never blocks, so it needs no guard and no other thread, and the fast path makes it too. Anything else that it shows leads to the whole look, as before.

**Test.** `a_jobs_own_open_directory_costs_about_a_look_a_trip`. It is expected to fail: a `stat` of six trips takes 26 reads in `/proc`, and took 7 with the patch.

**Why it was taken out.** It brought F19 back: beside a hundred openings of one directory, a `mkdir` made 25,000 reads. It needs to read each descriptor once for all its watches. Its own case also counted 81 reads once, under load.
