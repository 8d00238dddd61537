# Workarounds that watch nobody

**Problem.** Entries [67](67-the-size-that-the-kernel-keeps.md) and [71](71-the-link-count-that-the-kernel-keeps.md) mended rare wrong answers by looking at other processes.
Tests from outside showed that the cures were worse than the faults.

| Workaround | What a user could do with it |
|---|---|
| The *seeker*, a child process that opened a file under a hidden name and sought to its end, was recognised by its parent's process id | Where the mount was the first process of a container, every orphan was its child. One read and overwrote root's 0600 file |
| The seeker opened the file, and a thread of a pool of 512 waited for it | An `open` waits for a lease to be broken. With 520 leased files, a user stopped everyone else's opens |
| A `stat` that showed one link waited until the thread that had just unlinked the file had run code of its own | A thread that stays in system calls never does, and the `stat` hung |
| A look-up of a pipe read its caller's system call from `/proc`, on the thread that serves requests | `O_PATH` got round it, and the read can block |

They have one cause. A process decides what `/proc` says about it, and we took its word, or waited for it. The wrong answers that these workarounds mended had to stay mended.

## The size
The kernel drops the attributes in an answer if anything has touched the inode since it asked. I went through its source again for an answer that it cannot drop.

| Option | |
|---|---|
| Store no bytes at the file's new end, a notice that moves the size and touches no page | Not built. As far as I know, newer kernels move the size only if bytes were stored, and it could never shrink a file |
| Keep the seeker, know it by a secret, and open with `O_NONBLOCK` | Not built. The open would still tell a lease's holder to give it up, and then fail and renew nothing |
| Do the same from a thread of the mount | Not built. A mount that is killed while a thread waits for its own answer cannot be reaped, unless that thread has a table of descriptors of its own, which takes `unsafe` |
| **Have a child process call `utimensat`** | Built, `3d18ade` |

Entry 67 says that only a seek to the end holds the inode's lock while it asks. That was wrong: every `setattr` does, and the kernel takes the size from its answer *unconditionally*, which it does not
even do for the seek. A `setattr` also needs no open file, so there is no lease to break and no descriptor to steal. The helper sets the access time to a secret value, and the mount answers that
with the current attributes and changes nothing. It needs no process id to know the helper, and whoever forged such a request would gain nothing.

Three more things changed with it.
- The helper lives as long as the mount, from its first use, and gives each file a thread. The seeker was started anew each time. No pool can run out now.
- The seeker's hidden name was in the mount's top directory, so it waited for that directory's lock. A `mkdir` there that waited for rank 0 held up opens on every other rank. The helper's names are in
  a hidden directory of their own, and a name that the kernel has cached is checked without its parent's lock.
- On a read-only mount `utimensat` fails before it reaches us. But nothing is written or unlinked there, so only an older answer can spoil a newer. The mount has the kernel drop those, and the helper's look-up then brings the size.

## The link count
The `stat` waited in order to learn that the kernel had counted an unlink. It need not know. While that is in doubt the mount has the kernel pass the answer on and not keep it, which entry 71 did only for callers that
it could not see. The doubt must end, or the kernel would never keep that file's attributes again, and two things end it with no watching. One is any later look-up or `stat` by the thread that unlinked, which covers
all but the last file of an `rm -r`. The other is the arrival of the helper's `setattr`, since the kernel holds the file's lock until it has counted. The `stat` starts the helper and does not wait for it.

The stand-ins of entry 71 stay. They ask `/proc` only whether the caller is a program, to choose between two correct ways to remove a name.

## Pipes and sockets
The kernel opens these without asking, and connects those who have the same inode. So a caller with no right to one is now given an inode of its own, which reaches nobody however it is opened. The look at its system
call remains only to give an honest `open` its EACCES, and is made on another thread. A caller with one right of the two must get the real pipe, and can still contrive the other. Devices cannot be faked in this way,
so `-o dev` now implies `default_permissions`.

## Two wrong answers of our own
- A rename by path gave ESTALE. The mount remembered which directory the kernel had under each name, and did not forget that when a *file* took the name. Renaming the file then moved the directory in our table.
- `fstat` failed for an open pipe or an `O_PATH` descriptor once its inode was purged. The kernel opens neither through us, so nothing holds them. Holding every inode that the kernel knows would keep a removed file's space for as long as
  any stale name of it stayed in the kernel's cache, which has no limit. So the mount shows what it last saw, with no links, as it already did for directories. A file that was looked up in the last second still gets ESTALE, so that a `stat` by path finds its successor.

## What has no sound remedy
Each of these is in [the compatibility notes](../docs/compatibility.md), with what to do instead. I worked them through on paper, with the kernel's `fs/fuse/dir.c`, and built none.
- **`flock` on a directory** never leaves the kernel.
- **Mounts inside a directory that another client has renamed** are detached when we say that the old name has gone. The helper could first move the kernel's entry to the new name, but the kernel detaches the entry that it asked about,
  wherever that is by then. Only ENOMEM and EINTR spare it, and the program would see those.
- **A rename into a former child** is refused by the kernel from its own tree, before it asks. Giving the old parent a new node id would get past that, and would detach whatever is mounted in it.

## Tests
`a_seek_proves_nothing_if_another_size_was_told_before_its_look_up` held the seeker back behind the top directory's lock, which is now a defect that another test forbids. [Entry 36](36-tests-that-were-changed.md) lists what replaced it.
Its three unit tests of waiting for a thread went with that code.

With the new treatment of a `stat` taken out, the old test of that race still passed. It uses one file throughout, so that most likely each unlink gets a stand-in. A new test uses a fresh file each time, and makes the
thread that unlinks share a processor with a busy one. It failed in both runs without the treatment.

The other tests of entries 67 and 71 are unchanged and pass, and so do all 8,798 of pjdfstest.
