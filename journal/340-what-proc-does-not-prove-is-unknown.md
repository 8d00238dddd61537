# 340. What `/proc` does not prove is unknown

## The problem
A request does not say which call made it, so the mount looks in `/proc`, in about a hundred places. Most of those looks gave a `bool`. A file that could not be read, or a call that was not recognised, therefore meant "no": no append, no lock, no mapping, no group.
Testers reached that by six ways in, with no fault: a program of 32 bits, a linked operation of io_uring, a mount without `CAP_SYS_PTRACE`, one without descriptors, one under another namespace's `/proc`, and a process whose first thread had ended.

## The rule
A look gives `Known<T>`, whose error says why it is unknown (`mount/src/process/files.rs`). `Hidden` will stay so. `Failed` is a shortage, and is waited out where a request can wait. Only a thread that has surely gone reads as empty, and `getpgid` says whether it has.
One type parses calls, and knows only those of 64 bits by a program's own thread (`process/calls.rs`). Stacks and raw lines are still an `Option`, whose `None` is that third answer.

| Unknown | The safe way |
|---|---|
| Whether a write at the kernel's end is an append | It is committed at once, and only over nothing ([B5](bug-B5-append-by-flag-overwrites.md)) |
| Whether a `close` will follow a write | It is committed before its answer ([A1000](bug-A1000-a-rings-own-descriptor-saves-nothing.md)) |
| Whether a truncation is the kernel's own | The kernel is given the true size first ([B86](bug-B86-a-look-for-capabilities-passes-for-a-truncation.md)) |
| A job's descriptors | Any `flock` on the directory counts as the job's ([C1004](bug-C1004-an-untraced-job-locks-no-directory.md)) |
| Whose writes or mappings they are | An unlock passes them all on ([B1013](bug-B1013-an-unseen-unlock-skips-another-user.md)) |
| Whether a fill that can only have zeros is for a page fault | It fails |
| Whether a thread is being killed | It is not let go |
| Whether a wait in a circle is a process's | EDEADLK, which loses nothing |
| A caller's groups | It may do what members and others both may |

## Options
- **A table of calls for 32 bits.** It would have mended two scripts, and no other way in.
- **Refusing to mount under a foreign `/proc`.** `unshare -pf` is common, and works well for callers outside it. A mount that may make a `/proc` of its own now does. Only one that may not is refused.
- **EAGAIN for every refused write,** as io_uring's had. Few programs repeat a blocking `write` after that, and most do after EINTR. The refusal gives the kernel the true size, so the repeat is right whichever call it is. Rings' workers and `O_DIRECT` keep EAGAIN.
- **Checking the file and the bytes of every call.** A ring runs a write on its submitter's thread only with `O_DIRECT`. So only those pay for it, and the others need one `pread` of a file that is kept open.

## Cost
Microseconds for each `write`, with the `close`. Three runs each, on four cores of a machine with a load of 70, with the local store. The old program is a release build and the new one a debug build, so the first row says only that the look is lost in the noise.

| Writer | Bytes | Lengthening, before | After | Within the size, before | After |
|---|---|---|---|---|---|
| Seen | 4 KiB | 35, 35, 31 | 41, 31, 31 | 34, 32, 30 | 40, 43, 47 |
| Seen | 1 MiB | 1,643, 1,399, 1,133 | 1,774, 1,834, 941 | 1,037, 808, 832 | 1,226, 1,269, 1,016 |
| Unseen | 4 KiB | 62, 47, 44 | 2,570, 3,369, 4,604 | 48, 49, 56 | 3,938, 4,811, 4,190 |
| Unseen | 1 MiB | 1,229, 1,217, 941 | 14,112, 11,557, 12,692 | 1,437, 1,147, 1,486 | 9,669, 9,591, 7,678 |

So an unknown caller's large writes are 6 to 13 times slower, and its small ones 40 to 100 times on that machine. That is far more than the 6 to 11 which was expected from io_uring's figures, whose writes were slow to begin with.
B5's entry had measured 4 to 7 times for looking at every write. That was for a look on another thread, with a new `open` each time.
