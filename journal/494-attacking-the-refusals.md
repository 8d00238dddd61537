# 494. Attacking the mount's refusals

A model that had not written them tried the rules of [487](487-refusing-what-cannot-be-kept.md) and [488](488-a-mount-sees-its-callers-or-does-not-start.md) on real processes, on Linux 7.3 and the local store.

## Found
| What | `bec01b4e` | Entry |
|---|---|---|
| In a private PID namespace, an insider's loop device on a file of the mount could not be read. Its requests come from a kernel thread, which counted as an outsider | Worked | C2445 |
| On a mount with 64 descriptors, `rm ../result` after another node's move removed the file in the old parent. With 56 or 66 the call hung | The same with 64, and it hung with 56 | C2446 |
| Under `ulimit -f 8` the mount died of SIGXFSZ. That was the tester's own keeper | Not tried | [G2460](bug-G2460-a-hang-up-ends-a-mount.md) |

## Held
| Tried | Seen |
|---|---|
| Starting with SIGCHLD ignored, signals blocked, no environment, closed streams, only the three capabilities, ambient ones as another user, `no_new_privs`, a time namespace, the idle class, under `strace` | Each started, and `..` followed a move |
| `/proc` with `hidepid=2`, `hidepid=4` or `subset=pid` | The same |
| An outsider's calls after an insider had warmed every cache, in sealed trees and under `.snap` too | EACCES. Only `O_PATH` and `readlink` got as far as a lent directory |
| An outsider's look at an insider's bind or working directory, with and without loans | The guess was that EACCES would drop the entry. The binds stayed, and `getcwd` worked |
| Thirteen ways to make, replace or remove `.snap`, with and without a snapshot | Nothing was made. `tar`, `cp -a` and `mv` said so, and `mv` kept its source. `rankfs fs` can still make one |
| A writable layer with seven options, and a remount | None could be written |
| A lower layer with five options, through a copy-up and a rename | Right contents |

## The changed tests
The deleted cases were judged by their names: each needs a writable overlay, or a mount that no longer starts. In seven files of cases that were kept, the changed lines were read. Only the kind of mount has changed, and one count for a mount without the kernel's checks has gone.
They now reach the code for unknown calls by a planted breach, so they no longer show that the mount recognises such a call. The cases of io_uring and of 32 bits still do.
