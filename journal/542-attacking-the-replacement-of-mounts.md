# 542. Attacking the replacement of mounts

A model that had not written `rankfs mount --replace` read its two sides, and ran 23 trials on real processes, on Linux 7.3 and a busy machine. Reading and trials took about 10 minutes by the clock, and not the 30 that were planned. Most trials replaced the mounts without a pause, about 3,000 times in all. None gave a wrong answer.

## Found
Its author has mended all four.

- Each replacement left one more descriptor of the connection's `abort` file in the mount.
- Beside a job that `rankfs limit` held to 2 requests a second, three tries in five failed, and each held up the whole node for 1.5 to 2 s.
- A mount that had stopped made the command wait for 2 s, and then said that the old process serves on.
- With every server paused, the reason that it gave was untrue.

## Held
| Tried while mounts were replaced | Seen |
|---|---|
| Another node rewrote a mapped file, and replaced a busy directory, 194 times | Nothing stale |
| Another node deleted 498 open files, a third of them open by `O_PATH` | Each was read whole 12 s later |
| Renames across ranks, a log, a lock and `O_TMPFILE`, while holders were killed | All as written |
| A counter under `flock` and `lockf`, from four processes on two nodes | No update lost |
| Waiters for a lock were killed, or timed out; others waited for a directory's | Each ended at once, or got its lock |
| A listing of 3,000 names was read and emptied across eight replacements | Each name once |
| A working directory was moved 237 times by another node, and a mode changed 150 times | Always followed |
| A confined mount's open file was moved out of its path, and deleted | It could still be read and written |
| A kill after two replacements, and a new mount | Its lock was free in 1 s |
| `umount`, `umount -l` and SIGTERM during a replacement; five commands at once; a mount that was moved or bound; a program replaced on disk | No loss, hang or leftover |

A wrong lead: appends of 1.5 MB from two nodes were torn. They are torn with no replacement too, as the guide says of any over 1 MiB.
