# 435. Watching listings for locks

**The problem.** The mount learns of an `flock` on a directory only by looking in `/proc` before each request ([C14](bug-C14-directory-flock-is-local.md)). It left out whatever `opendir` had opened, so `flock(dirfd(opendir(...)))` excluded no other node.

| Way | Outcome |
|---|---|
| Watch every opening until it is closed | Built, and undone. Each request read each descriptor, and a job with 800 listings all but stopped |
| One read of `/proc/locks` for each request | Measured, and not built. With 190 locks on the machine a read took 0.3 to 10 ms, and with 5,000 it took 1.2 to 7.1 s, at a load of 130. The kernel starts again from the top for each page, and holds up all other locks meanwhile. It also skips lines while locks come and go, which would pass for "no lock" |
| Watch it until its first listing | **Chosen.** A program that wants a lock takes it before it lists. A walker lists at once, and pays for two looks |

Four things keep that cheap.
- `opendir` goes on to an `fstat`, whose first argument is the new descriptor. So the job's other descriptors are not searched, which for thousands would take as many reads at each `opendir`.
- Where that has shown no descriptor, only a process with at most 64 is searched ([C2055](bug-C2055-listings-are-slow-beside-many-descriptors.md)).
- The opener's own requests look at it on the thread that read them.
- A process has at most 16 such openings watched. And a mount that may not trace watches none, since it would have to read `/proc/locks`.

**Cost.** In seconds, for builds with light optimisation, in turn, at a load of 130. The tree has 190 directories and 300 files.

| | Before | After |
|---|---|---|
| `ls -lR` | 0.32, 0.30, 0.75 | 0.49, 0.43, 0.43 |
| `du` | 0.11, 0.16, 0.18 | 0.29, 0.27, 0.29 |
| Open 3,000 listings, read from each, and keep them | 2.46, 0.64, 0.78 | 0.98, 1.14, 1.01 |
| Open 3,000, read from none, and `stat` 500 times | 0.40, 0.48, 0.55 | 2.94, 2.16, 2.39 |

With C2055's mend, at a load of 60 to 100, `ls -lR` took 0.52, 0.46 and 0.45 s against 0.37, 0.41 and 0.59, and `du` 0.22, 0.30 and 0.20 against 0.21, 0.15 and 0.24. The last row was 3.3 to 3.9 s against 0.4 to 0.5.
A first form made its looks on another thread. `du` then took 0.35, 0.50 and 0.28 s, and the last row 4.3 to 4.9.

**What is left.** A descriptor that is listed first and locked later. The kernel shows that lock only in that descriptor's own file and in `/proc/locks`, so the first two rows are all the ways that there are.
