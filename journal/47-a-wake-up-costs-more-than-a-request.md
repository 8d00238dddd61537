# In a mount, a wake-up costs more than a request

**Problem.** On a quiet virtual machine, a trip out of the kernel took 70 µs, even to a file system that does nothing. With the program
and that file system pinned to one core it took 10. The rest is waking two idle cores. A request to a rank woke up to three more threads.

**What a job asks,** for 763 headers in 29 directories:

| | Trips out of the kernel | Of which look-ups | Messages to the rank |
|---|---|---|---|
| `tar -x`, as root | 9,700 | 2,000 | 4,000 |
| `git clone` | 12,000 | 6,100 | 1,800 |
| `ls -lR`, on another mount | 5,500 | 3,700 | 120 |
| `cat` of 544 of them, the second time | 4,400 | 1,100 | 1 |

Little of that can go. `FOPEN_NOFLUSH` breaks `fcntl` locks ([entry 17](17-what-fuse-allows.md)), doing without `open` leaves nowhere to check
permissions, and look-ups go only if the kernel caches names ([entry 18](18-kernel-caching.md)). One thing could: a cold `stat` was two requests to the rank,
a step and then the counts. A step to a file now brings them, if that takes no wait.

**Options,** on 8 cores, one run each, so differences under a tenth are noise. Thousands a second, from 1, 4 and 16 processes on one mount:

| | Create | Cached `stat` |
|---|---|---|
| Before: 8 readers that sleep, and a work-stealing runtime | 2.0, 8.8, 17 | 4.3, 20, 65 |
| **Spare readers rest, the last watches for 150 µs, and a runtime of one thread watches too** | 4.4, 8.6, 21 | 12, 25, 65 |
| The same with the work-stealing runtime | 2.5, 6.6, 16 | 12, 22, 58 |
| The same, but the runtime does not watch | 3.3, 8.4, 20 | 11, 24, 62 |
| Nothing watches (local store) | 2.7, 9.0, 21 | 4.7, 17, 65 |
| One reader only (local store) | 4.3, 8.1, 12 | 11, 20, 34 |
| Several readers watch | 3.9, 7.3, 18 | 11, 24, 58 |

The kernel hands each request to the reader that has slept longest, so watching helps only if the others are out of its sight. They rest
inside the mount, and one is called when requests queue. One reader is not enough, because a trip costs it about 7 µs, much of that in waking the program.

A task that watched for its own reply (`4b0dd36`) was about a tenth faster for one process, and as much slower for 16. It went, in favour of the vigil that `net` has.

**Watching must know when to stop.** It costs a core while a program is calling, and on a busy node it can lose that core for a whole time slice. So a
watch that fails or runs late is fined, and with no credit left it is tried only now and then. A watch also ends as soon as another thread has taken its core,
which made `mdtest` on 8 busy cores 0, 19 and 29% faster in three pairs of runs. Before that, with 8 busy loops beside it, one process still got twice its old
rate of `stat`s, and 16 about the same. **Four got a third less,** with or without watching, probably because the one reader on duty can lose its core.

**One thread is too few for copying.** Four streams of reads took 0.38 s for 500 MiB, up from 0.31. Large reads now wait on other threads: 0.31 again.

**The C interface** had the same trouble. Its callers already wrote to the socket themselves. They now watch for the reply, which one of a few
shared threads reads, a quarter as many as the cores.

**Wrong guess.** We expected gains under load as well. With every core busy there are few idle ones to wake, and at first nothing changed. `pipeline` still has not.

**Not built.** The program's own wake-up remains, 22 µs a trip. Serving it on its own core would save most of that. A thread of the idle class could, but it would
starve on a busy node, holding the client's lock. FUSE over io_uring has a queue for each core; it is off in this kernel, and fuser lacks it.
