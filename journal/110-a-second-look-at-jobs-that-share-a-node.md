# A second look at jobs that share a node, and at limited credentials

Someone who wrote none of it read the code of entries [86](86-access-is-decided-at-open.md), [95](95-who-checks-permissions.md) to [97](97-kills-and-shares-in-a-mount.md),
[99](99-a-window-of-open-changes.md) and [101](101-leasing-a-quiet-directory-whole.md), and tried what looked doubtful on real mounts. That found three defects.

## A program with threads that succeeded was taken for killed
The mount lets a killed job go without waiting for its commits. It knew such a job by the flag `PF_SIGNALED` of the thread that closes its files. But when a program calls `exit`,
Linux ends its other threads with a SIGKILL of their own, and whichever goes last closes the files. So a program with threads that left its output open, as nearly all leave their standard output,
was let go if the commit took 200 ms, and at once if any process had just died. It was reaped with status 0, the next job on another node could read a short file, and its writes counted as late.

| Exits with status 0 while its output's rank is down | Gone after 2 s, before | After |
|---|---|---|
| One thread | 0 of 10 | 0 of 10 |
| Five threads | 10 of 10 | 0 of 10 |

Every test had used one thread. An exiting thread is now judged only by what belongs to its whole process: the signals pending for that, and its exit status. The same program, ended by
SIGKILL, SIGTERM, SIGSEGV or SIGABRT, or killed inside user and process namespaces, still goes while its rank is down.

## A killed job's removal took its rerun's output
Writes and truncations go beneath a rerun's ([entry 75](75-beneath-the-rerun.md)), but other changes stayed in the client after their caller had gone, even if they had never been sent. With the rank down
I killed a job that waited in `rm out`, and kept its mount paused while the rank came back and another mount wrote and synced `out`. The file was then removed. A waiting `mv tmp out` replaced it, and `chmod` and `utime` landed too.

| Option | |
|---|---|
| Drop the changes that were never sent | Built, but not enough. When a machine dies in silence, the call that each job is stuck in has been sent, and is sent again to the successor |
| Also forget the ones that were sent | Not built. The rank may have done one, and the client's cache rests on hearing the outcome of each |
| Send a harmless change under the same number | Not built. If the original is still running, its receipt would not match what the client replays |
| **Send it again, marked as abandoned** | Built. A rank that has the result, or is running the original, answers as for any retry. Otherwise it refuses |

A change that a live holder already has, or that is still in a connection which was only slow, does happen, and the compatibility notes say so. File locks and reservations are never abandoned, since the client keeps state that rests on their answers.
The simulator's jobs abandon no such change, so this is checked only by a test of the client's machine and one on real mounts.

## A token for a file outside the path
A credential that is confined to `/labs/a` may look up `labs`. If that was a file or a symbolic link, the answer came with a token for it. Such a look-up is now refused.

## Killing a job with 1,000 outputs
Each output had 12 KB that were not flushed, and the job went on writing for 3 s after the fault. Each figure is of one run of a development build, on a machine with 32 cores.
In every run all 1,000 files had those 12 KB afterwards.

| From SIGKILL until it is reaped, with this down | Before these changes, load 130 | The same with `nice -n -10`, load 90 | After them, load 225 |
|---|---|---|---|
| The store (all three OSDs paused) | 0.41 s | | 1.09 s |
| All servers | 1.02 s | 0.35 s | 0.65 s |
| All monitors | 1.42 s | 0.83 s | 1.37 s |

So the aim of 1 s was missed in four runs of six at ordinary priority on that machine, and has yet to be checked on an idle one.

## What held
- **Groups.** A member, a stranger, a mode of 0604, a thread named `\nGroups: 55`, a server that changed its groups before each of 2,000 rounds under `setfsuid`, a user namespace and 64,901 groups all got the right answers.
  io_uring and the reuse of process numbers were only reasoned about.
- **Whole directories.** After each of 27 kinds of change to a quiet directory that three mounts had just listed, among them changes through a link elsewhere, renames between ranks and a move, each showed what a new mount showed.
- **Honest limited mounts.** A confined and a squashed mount gave the same results as a local disk for a file of mode 0, a removed file, links between ranks and a tree 1,500 deep.

## Left alone
- Directories have no token. A confined mount gets EACCES from an open directory once that and its parent have been removed, and a squashed one cannot go on listing a directory whose right to read was taken away. Both are now in the security notes.
- FUSE hides the sticky bit from the kernel unless it checks permissions, so `fs.protected_symlinks` and its like do nothing. That is from the kernel's source, since they were off on this machine. The mount cannot tell following a link from reading it. It is in the compatibility notes.
- A rank does not take idle capabilities back from a credential that has used three quarters of its share, so a new mount with that credential caches nothing until others let go. That is from reading alone, and takes six million capabilities.
