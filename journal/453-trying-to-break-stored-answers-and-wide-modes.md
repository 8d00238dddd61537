# 453. Trying to break stored answers and wide modes

A model that wrote neither [456](456-stored-answers-and-receipts.md) nor [457](457-no-second-trip-for-lists.md) used them at `216ab434`, on real mounts under Linux 7.3, with a debug build on a busy machine.

## Stored answers: nothing found
Three callers repeat one kind of call for long enough to be served from stored answers. A call is judged if no change was under way during it.

| Changes | Calls | Judged | Wrong |
|---|---|---|---|
| Seven lists and modes of a directory, and renames above it, from another node | `stat`, `access`, `fchdir`, `fstat`, and walks from a descriptor and through `..`, as a stranger | 60,764 | 0 |
| The same, with the callers' mount stopped during a tenth of the changes | The same, also with directories of the caller's own | 66,946 | 0 |
| `mkdir`, `chown`, `utime`, appends and moves between parents, from either node, with the directory on another rank | Links, times, owners, sizes and `../..`, by path, descriptor and working directory, as root and a stranger | 72,508 | 0 |
| The same, with both holders killed in turn | The same | 78,106 | 0 |

## Wide modes: five differences
51 more calls were made as each of the nine users of `cases/rights/widened_modes.py`, on its twelve random lists, and compared with tmpfs. `bec01b4e` showed no difference.

| Call | What it gave |
|---|---|
| `access` and `chdir` by root in a user namespace that maps only itself | **It was let in** where the list keeps it out. Its capabilities do not reach that inode |
| Moving a listed directory to another parent | EACCES, if the list gives `w` without `x` |
| `openat2` of a listed pipe, or of anything listed by root without capabilities | EACCES, with no overlay involved |
| `statx` with no basic field in its mask | The wide mode, marked as valid |
| `unlink` of a directory, by one who may not write there | EISDIR for EACCES |

No difference showed in `link` under `protected_hardlinks`, `O_TRUNC` with `O_RDONLY`, `O_TMPFILE`, reopening through `/proc/self/fd`, extended attributes, times or datagrams. Journal 457 says what became of the five.

These races missed [H2300](bug-H2300-a-removed-list-still-lets-its-user-in.md), which CI met. It shows readily only once the mount's answers are slowed.

**Changed tests.** Two cases that count trips now mount with `-o acl`, and so count what they did before. No fault test was changed. **Not tried:** io_uring, programs of 32 bits, overlays, and older kernels.
