# 251. Starts that end

**Problem.** A directory at which a walk might begin was [never lent](220-lending-directories-to-the-kernel.md) again. The first timing of the pipeline with loans gave 208 s, against 54 on the disk and 110 on MooseFS.
A trace of the kernel's requests showed why: a job made 87,000 trips on the mount through which the software had been installed, and 31,000 on another. `mkdir -p` enters each directory on its path, so after one such command only names were lent. Python's listings cost 18,000 more.

| Option | Outcome |
|---|---|
| Ask the kernel to forget the directory | Exact, but it keeps any that has a name below it, so all their pages would have to go. Linux 6.18 and later only |
| Let a start end after some time | A working directory would then have only [the second defence](250-a-second-defence-for-loans.md) |
| **Search `/proc`** for working directories, `O_PATH` descriptors and mounts | Chosen. It is not atomic, so a start ends only after two searches, and what both miss has the second defence |
| Only that, also for listings | Gains nothing: each start of Python lists its packages again, and uses them within milliseconds |
| **At a listing's release, look at its opener alone** | Chosen for an `opendir`. If that process has no `O_PATH` descriptor and the thread no child, it has not opened the directory again. Otherwise a search decides |

The last replaces `-o lend_listed`, which looked at nothing. It does not see a descriptor that has been sent through a socket and closed, or that another process took from `/proc`.

A search is set off by 1,024 checks of starts, so an idle mount makes none. Afterwards the mount rests 4 times as long as it took, and up to 256 times if no start has ended. While a mount namespace is kept that has no process, its table cannot be read, and starts that may be mounts do not end.

| Trips | Before | After |
|---|---|---|
| A warm `snakemake --version` | 43,480 | 25,500 |
| A job of the pipeline, after `mkdir -p` | 87,500 | about 31,000 |

**Still for good:** an overlay on the mount, or a caller that it cannot see, ends all lending.

**A missed start made a rename fail with EBUSY,** since no check had shown that call. Such a rename now marks its directory and walks again (`a_lent_directory_can_be_renamed_from_a_start_that_the_mount_has_missed`). The search also sees a thread's own mount namespace, and one that a descriptor keeps.
