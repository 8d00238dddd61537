# 151. An outside check of followers

Someone who wrote none of it read `mount/src/readers/` and its use in `serve.rs` ([journal 114](114-serving-a-caller-on-its-own-core.md)), looking for an order of events that loses an answer,
hangs a mount, or lets one user make another wait. **We found no lost or wrong answer, and no hang.** We found three lesser defects, which [have since been mended](bug-B31-three-defects-of-followers.md).

The trials ran on a local cluster, on Linux 7.3 with 32 cores that other work shared. So the times show the size of an effect, and are no benchmark.

## Three defects
**1. A loop of `statfs` turns following off for everyone on the mount.** `statfs` calls `stop_following`, because it may start a thread. So a caller that makes six in 2 ms is given a follower, whose stint ends
at its first answer and costs more than it earned. All callers share one credit, which then stays at its greatest debt. Another program ran `stat` on 64 files 150 times, three times in turn:

| Beside it | Seconds | Answers from followers, on the whole mount |
|---|---|---|
| Nothing | 0.70, 0.93, 0.94 | 36,000 to 46,000 |
| `while 1: os.stat(mount)` | 0.88, 0.88, 0.83 | 126,000 to 162,000 |
| `while 1: os.statvfs(mount)` | **1.78, 1.82, 1.69** | **22 to 34** |

The mend is to run `statfs` as a task, as transfers are, so that it need not end a stint.

**2. A caller that the mount cannot see waits at every request, not only at its first.** Its number is 0, as when the mount is in a container and the caller is outside. `note_served` puts a reader on duty for any caller
with no follower, except for that one. So each of its requests waits until a followed program next sleeps. One program called `fstat` every 0.7 ms, and another called `stat` on a path of four names every 3 ms:

| The second program, µs | Median | p90 |
|---|---|---|
| Seen | 348, 375 | 440, 544 |
| Unseen | 389, 510, 398 | **3,431, 3,460, 3,423** |
| Unseen, with `nofollow_callers` | 324, 301, 299 | 399, 456, 394 |

That is 0.7 ms for each trip, so it should grow with the path. [Compatibility](../docs/compatibility.md) admits only 2 ms, for a first call. The mend is to drop `caller != UNSEEN` from `note_served`, since `count_request` already refuses
to follow such a caller. The kernel's own requests, such as `forget`, have that number too and would then wake a reader, so the cost needs measuring.

**3. Followers undo a later `taskset`.** `Cores` is read once, at the start. After `taskset -a -p -c 0-3` on a running mount and one busy caller on core 20, two of its 45 threads were allowed on all 32 cores again.
A cpuset should hold, since the kernel enforces it. The mend is to read the main thread's cores when a stint begins. Until then, confine a mount when it starts.

## What held
| Trial | Result |
|---|---|
| 28,000 short processes, six at a time on each of two mounts, that check sizes and bytes. They `exec` with files open, `exec` or exit while another thread calls, or are stopped and then continued or killed | No wrong answer, and the slowest took 23 ms. One mount sent 1.4 million answers from followers. The other had two cores, and all but suspended following |
| A followed caller that computes for 5 ms between bursts, or for 20 ms in the real-time class | Another's `stat` took 2.6 ms at most, against 0.9 with no followers |
| 60 processes held in `execve` by a flush to another mount, which was stopped | Others were served, within 0.7 ms |
| 16 unmounts, lazy or forced, under four busy callers | Each mount ended with status 0 |
| The threads' classes after the load | None was left in the idle class. One reader lacked one core, which an eviction takes away until the stint's end |

From reading: an answer carries its own request's number and descriptor, so a reused or mistaken process number can only choose the wrong core. Every way out of a stint empties the mailbox, and the supervisor
empties that of a follower which is stuck. An order to follow always leaves one reader that does not.

## Not shown
- **A reader stuck in `/proc`.** On this kernel, a process that waits for a flush in `execve` does not block its `stat` file, so the third trial never reached that defence. It needs an older kernel.
- **A follower preempted with a lock** was left to chance, and not forced. A reused process number and a mount under a quota of processor time were not tried.
- **If the supervisor cannot start a thread** for an evicted follower's mail, `thread::spawn` panics, and nobody evicts a starved follower after that. It should send the answer later instead. This is from reading.
