# 381. Binds that cannot follow a rename

**The problem.** On a disk, a mount follows the file that it lies on. Here another node's rename stripped a container's read-only bind ([H1415](bug-H1415-a-rename-elsewhere-strips-a-files-bind.md)). Only the last option was built.

| Option | Verdict |
|---|---|
| EINTR for the old name, for as long as the bind lasts | No. Programs repeat such a call for ever, the name is lost to the whole node, and `umount` needs it too. And the new name is unguarded all the same |
| Say that the old name is good, and fail the next request | No. It keeps the bind only until a call that makes no next request |
| Have the helper make the same rename in the kernel | No. It needs the directory's lock, which the look-up may hold, and a namespace without that mount |
| Stop the whole container | No. A bind of the host is copied into every service's namespace |
| **Tell the truth, and refuse that namespace what the bind kept it from** | Chosen. No name gets a wrong answer, and nobody else is refused anything |

It is not whole: the bug's entry says what is left. For the first row's reasons, a directory that cannot be followed still loses its mounts after 30 s.

## Finding the mounts
Only a search of all processes shows them. For a directory it is made afresh each time. Files leave their names far more often. So the rank is first asked whether the file still exists, and a search is used again if it began after the file's last look-up.

| 500 files that this node knows | Before, in s | After |
|---|---|---|
| Looking at their names, once another node has removed them all | 0.22, 0.19, 0.42 | 0.32, 0.33, 0.44 |
| The same, once it has renamed them all | 0.19, 0.18, 0.65 | 0.36, 0.68, 0.55 |
| A look, the other node's rename and a look, for each in turn | 6.2, 4.2, 6.9 | 17.8, 15.5, 19.8 |

The last row is the worst case: a search for each file, among 650 to 1,000 processes. The machine was busy, and the new build was a debug build.
