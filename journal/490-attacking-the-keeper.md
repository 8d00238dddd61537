# 490. Attacking the keeper

A model that had not written [the keeper](492-a-keeper-outlives-the-mount.md) read it, and then tried it on real processes, on Linux 7.3 and a busy machine. In most trials a job had a file's pages, its mount got SIGKILL, and the job then read or loaded again.

## Found
| Find | Where it stands |
|---|---|
| A file with a write lease (`F_SETLEASE`) kept its pages. The sweeper's `open` must not wait, and so fails | Mended by its author, and the trial then passed |
| If the whole `logs` folder is replaced, the mount does not write to the new one | Left. Only renaming the file is promised |
| Not the keeper's: 8,000 open files stalled the mount before it could be killed | [B2443](bug-B2443-many-open-files-stall-a-mount.md), mended |

## Held
| Tried | Seen |
|---|---|
| A read lease, `mlock`, a private mapping, mappings of direct and appending descriptors, a deleted file, `O_TMPFILE`, a descriptor in a socket, mode 0 with a list, an overlay, a file that was sealed after its `open` | The pages went |
| `noallow_other`, `sync`, `noacl`, `noexec`, `root=`, a squashed credential, no loop device with and without `ro`, a private PID namespace | The pages went |
| 6,000 open files | All went, and the keeper ended after 0.55 s |
| Twelve jobs that called without a pause | The keeper ended after 2.2 s |
| Reads, `fstat`, seeks, listings, writes and `fsync` all through the death, in eight rounds | No wrong bytes or size, and no write or sync succeeded after it |
| `umount` and a new mount straight after the kill, 16 times | Never busy, and 0.1 s each |
| Closing the terminal of a mount, in the background and the foreground | It went on |
| Rotating the log by `create`, `copytruncate` and removal | The next line was in the new file |

A guess that was wrong: a new mount might evict the old one during the hold, before its pages had gone. It waits until the kernel has ended the old file system.

**The changed tests** are as strict as before. B29's now kills the keeper too, which it must to stage its hang, and A1014's has only lost its mark.

**Not tried:** a slow link's hold of 34 s, a real OOM kill, systemd, and older kernels.

## Borrowed connections
The same tester tried [493](493-the-sender-reads-its-answer.md), and found no wrong answer.
- Jobs made 2,660 small files by random writes, truncations, holes and syncs, some on both nodes, and read each back on both. For 1,673 of them the mounts were being paused, and rank 0 killed.
- One job made directories on a core where two others computed in bursts, so that a starved poller might keep a connection quiet. A bystander's longest `mkdir` and `rmdir` took 93 and 78 ms, against 48 and 47 without borrowing. The medians and the 99th percentiles were alike. The machine's load was over 100, so that may be noise.
