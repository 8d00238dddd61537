# Killed jobs, and what the jobs on one mount share

**Problem.** "Other ranks keep serving" held at the servers, and not through a mount. Tests from outside showed these, each of which I saw again on the old code (`6c1af07`). All times here are from
a machine with a load of 30 to 190 on 32 cores, and each is of one run.

| | Before | After |
|---|---|---|
| A job with 200 outputs dies of SIGKILL while their rank is down | 41 s | 0.2 s |
| A job exits with status 143 from its handler for SIGTERM, and is then killed | Still there after 30 s | Gone already |
| Reading a file on a healthy rank, while another job prefetches from a dead one | Still waiting after 20 s | Under 0.1 s |
| The mount's memory, with one user's 500 descriptors of a large directory | 2,727 MiB | 216 MiB |

## Kills
The kernel cannot abandon a request that the mount has read, so the mount must notice the kill and answer. It looked in `/proc` once a call had waited 200 ms. But a dying process closes its files one after
another, and each close began a new 200 ms. On a healthy cluster no close waited that long, so the job stayed until all its commits were done.

Looking sooner would put a read of `/proc` on every call that goes to a rank. So the mount keeps time for each *thread*: it looks once in 200 ms at a thread that has calls waiting, however many they are, and once it
has seen it dying, lets each later call go at once. My first version stopped there. But many kernels hold a file's lock during a close, so that a job's processes close their shared log one at a time, each with its own 200 ms. Now,
for 200 ms after any death, a thread's first wait is looked at at once.

| From SIGKILL until all are reaped | Rank down | Rank healthy |
|---|---|---|
| 1,000 outputs with unflushed writes | 0.20 s and 0.22 s | 0.48 s and 0.85 s |
| 65 processes that share a log | 0.22 s and 0.21 s | 0.07 s and 0.06 s |

A killed caller's operation is dropped before the kernel is answered. That is how the client learns that the writes have no living owner, and must go beneath a rerun's.

**A job that is already exiting** cannot be killed: Linux discards the signal, and nothing shows that it was sent. We could let every exiting process go without waiting for its commits. But most programs leave their
standard output to be closed that way, and the next job, on another node, must find it whole. Letting go those that fail would lose the order for `grep` and `diff`, whose status of 1 is an answer. So the mount lets go
only a process whose status is 128 plus a signal's number, which by custom means that it was killed. The others wait for their rank, and the compatibility notes say what a handler should do.

## The kernel's background requests
Read-ahead, releases and the writing back of mapped pages go through one queue, of which the kernel let 256 out at a time. One job's read-ahead from a dead rank took them all. The mount has no say in whose go out next.

| Option | |
|---|---|
| Raise the limit to its highest, 65,535 | Not enough by itself: one `fadvise` of a large file fills that too |
| Refuse read-ahead beyond a user's share. The kernel then asks again for the page that it needs | Not built. Read-ahead of a single page looks like a read that must not fail, so a user could still fill the queue |
| **Turn background reads off,** so that read-ahead is part of the reader's own call | Built. A call that waits holds only its own place, and there is no share to keep |

I expected the last to cost speed, since the kernel no longer reads one window while the program uses another. But the client reads ahead by itself, in far larger steps. Reading 512 MiB with `dd`, in turn and
under a load of 100, gave 311, 404 and 501 MB/s without background reads, and 278, 378 and 360 with them. That shows no large loss, and needs repeating on an idle machine.
Releases are now answered before their work, since nobody hears their result. The limit is raised for the mapped pages that remain.

## Open directories
Each kept 16 pages of 1,024 names. A page cannot simply be taken away, because an offset is a place in a page, and names that come and go would shift it. So each user has a share, and a directory gives up its own pages as that fills:
it keeps two from 16 MiB on, fetches pages of 32 names from 32 MiB on, and at 128 MiB fails with ENOMEM. Waiting would be no use there, since only the same user's `closedir` frees anything.

## A flood
One user ran many threads on rank 1, while another made directories on rank 0 through the same mount and through a second one. The longest waits in 4 s, under a load of over 100:

| The flood | Same mount | Other mount |
|---|---|---|
| None | 28 ms | 30 ms |
| 500 threads `stat` one path | 205 ms | 27 ms |
| 500 threads look up absent names | 127 ms | 11 ms |
| 500 threads create files | 66 ms | 40 ms |
| 2,000 threads look up names while rank 1 is down | 1,109 ms and 600 ms | 12 ms and 16 ms |
| The same again, after the first 2,000 were killed | 4,040 ms | 10 ms |

The last two were our own doing, in three ways. Each new read of a dead rank set a timer for "now", to ask for shadows, and the timer went through every waiting read. A killed caller's read stayed in the client until its rank came back, and 65,536
of those would have stopped every call. And the looks in `/proc` for all those threads ran on the thread that serves the sockets. Now a read asks for shadows by itself, a dropped read is ended, and the looks are made on other threads. The two rows then gave 214 ms and 108 ms, under a load of 170 in which the other mount once waited 319 ms.
The aim of 250 ms has yet to be checked on an idle machine.

There is no share of the kernel's own queue of requests, which it serves in order. A thread has one request in it at most, so a flood delays others by its number of threads times the cost of a request.
`statfs` also waited a second for any rank that was down. It now waits 100 ms for new figures, and then gives the old.
