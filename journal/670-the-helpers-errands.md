# 670. The helper's errands: one enum, one queue, and no failure as an answer

## The problem
Three finds had one root. Errands were strings, which any thread wrote to a pipe, and each got a new thread in the helper.
- The write could block the thread that serves requests ([G3100](bug-G3100-many-mapped-files-deadlock-the-mount.md)).
- Two callers bounded their errands, and the rest did not.
- "No thread" and "the helper has died" came back as errors, which some twenty callers took for facts about the file ([B3101](bug-B3101-a-read-shows-zeros-when-the-helper-fails.md), [H3102](bug-H3102-an-old-mode-decides-when-the-helper-fails.md)).

## The options
Only the chosen ones were built. The others were rejected on paper.

| Question | Rejected | Chosen |
|---|---|---|
| Who handles a shortage? | Each caller, by a type for "unknown". Every one would have to repeat the errand, and the next could forget to | The one thread that deals with the helper. Callers never see it |
| What bounds the threads? | One number. Touches that wait for a lock would fill it, while the look-up that ends their wait queued. One silent rank would fill it too | A lane for each class of wait at each rank: 128, or 16 for evictions. Walks have no rank, and share 512 |
| Many errands for one file? | One at a time. A touch's own requests can ask for another | Four at a time. Those that have yet to begin share one run |
| How to see which pages are left? | `mincore` in the helper. Unmapping writes the file back with the address space locked. A fork for each look would cost too much with 50,000 files | `cachestat`, halving mixed ranges. Before Linux 6.5, a child that shares the descriptors and not the memory |
| When does the helper start? | At its first errand, as before. By then the node may have no room | With the mount, and with eight threads in reserve |

A wait for the helper that ends by a timer stands for "the errand is waiting for a lock". That is false if it never began, so such time does not count. If the helper runs but has no free thread, that holds for 30 s only: its threads may all be waiting for the waiter's own lock.

## Figures
With the tester's scripts, on a busy machine, once each:

| | 0.3.0, as the tester saw it | Now |
|---|---|---|
| 5,000 mapped files, stored to for 60 s | The mount stops for good | Another job is served throughout |
| The helper's threads, with 1,300 files at a paused rank | About 970 | 58 |
| Reads with zeros at the limit on threads | 1 to 10% | 0 of 956 |

A truncation beside another node's reader needs one errand. Its median took 12.4, 13.0 and 11.1 ms before, and 9.2, 10.0 and 7.1 ms after. Those were not release builds, and the machine's load was about 100.

## Wrong guesses
- A case that cut a file and read it passed on 0.3.0, in 150 tries. The kernel believes a short read, and hides the zeros, unless something else touches the inode meanwhile. Beside a writer, 30 of 30 were wrong.
- The mount was served before its new helper had any thread. A case that took the room away at once then waited for ever. A mount now waits up to 2 s for its helper's first word.
- A case that deadlocks 0.3.0's helper also hangs `ps` and `pgrep` for the whole machine, since they wait for its address space. Run such a case on an old build only in a PID namespace.
