# 251. Starts that end

**Now.** This is deleted, since [only names are lent](334-lending-only-names.md).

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

## Review
A non-author attacked this with [250](250-a-second-defence-for-loans.md) and [252](252-a-short-way-for-repeated-requests.md) for about 40 minutes, on real processes and the local store.

**One thing was wrong.** A start that the searches could not see ended, and renaming a lent directory from there gave EBUSY. It took a bind in one thread's own namespace, a namespace that only a descriptor kept, or an `O_PATH` descriptor on its way through a socket. All three now succeed.

These held:
- 2 million walks by strangers and a squashed root, while another node closed and opened a directory 216 times, through stops and takeovers.
- Eight kinds of caller, among them ones with a capability, another namespace or differing ids, got the same answers as on a `nolend` mount under random modes, owners and lists. That was 1,040 rounds, in 242 of which the whole path was lent.
- `fstat`, `access` and reads right after seven kinds of change, 4,168 times under faults.
- 357 jobs that entered, bound or listed busy directories while searches ran, and 75 whose working directory another node moved.
- A removed directory kept its extended attributes while it was used, and was purged 9 s afterwards.

The steady cases of loans and starts passed ten times in a row. The changed tests are as strict as they were.
