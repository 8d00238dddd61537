# Against a local disk

The mount's permission checks, its workarounds and its file contents had all just been rewritten. pjdfstest passed, as it
had before the defects of the last round were found. It has one mount, no descriptors that outlive a call, and only the
cases that someone thought of. So we wanted a test whose expected answers nobody has to write down.

## The design
`crates/differential` makes each random call on one of three mounts and on ext4, as one of five users, and compares the
answers. Another thread moves a directory between ranks every 150 steps and kills a holder every 1,000, while the calls go on.
Every 2,000 steps the whole tree is compared, because a wrong change can return the right answer.

**Close-to-open.** One way to allow for it is a model of every answer that a mount may give. That is a second file system, with
bugs of its own, and the simulator already has one. We chose instead to do the least that a correct program must: flush a
mount's writes only when another mount is about to depend on them, and take a lock only before reading through a descriptor
that is older than another mount's change. Then just one answer is right. Renames, links and removals from other mounts
still meet unflushed writes, and writes still go through old descriptors.

**Two faults at once.** The kernel finds that `rmdir` was given a file before the mount can say that the directory is closed,
and a local disk looks in the other order. Rather than list such pairs, the test repeats the local call as root, and tolerates
the mount's error only if root gets exactly that one.

**It knows only the command line,** so it compiles in seconds and can be pointed at any build. The build from before this round
fails seeds 1, 2 and 3 within 120 calls.

## What it found
The first of these came within 200 calls of almost every seed. Each has a regression test, and those tests fail on the build before.

| Wrong answer | Cause |
|---|---|
| A stranger with write permission could set one time alone to the present, and others got EACCES for EPERM | Each time was checked by itself |
| `fallocate` by a stranger left set-id bits on a file that root had opened, and root's took them | It ran as whoever had opened the file |
| A write through a good descriptor failed with EPERM if the file had capabilities and the writer had no write permission any more | The kernel removes them in the writer's name, and the rank judged that by the mode |
| Set-gid without group execute was taken from a new file when it should stay, and left after a stranger's write when it should go | We had the rules of Linux before 6.2, and one of our own |
| A directory that another mount had removed still listed `.` and `..` | They were made up without asking |

Mending the third showed two more by reading: a refused `chown` took a file's capabilities, and an append left them visible until its commit.
Now only root removes them by name, the rank drops them with the change itself, and the mount answers the kernel's attempt
with EOPNOTSUPP, the one error that the kernel ignores there.

We first tolerated the set-gid bit that survives a write, since it grants nothing and the rule needs the writer's groups. Then
three tests of xfstests failed on it too. The mount now reads a writer's groups if the file has that bit or is not cached.

**It found no wrong byte, size, link count or name.** What we could not mend is decided in the kernel, and is now in
[Compatibility](../docs/compatibility.md). The one that matters: without `default_permissions`, FUSE hides the sticky bit from the
kernel, so `fs.protected_symlinks` and its relatives do nothing. We saw only the part of that rule that is always on, twice in
a million steps; the rest follows from the same test of the bit, and those settings were off here.

It makes one call at a time, and has no mappings, `..`, sealed trees or evictions.

## The outside suites
All on the local store in memory, with the fixes above, on a machine that was overloaded four to six times.

- pjdfstest: all 8,798 pass, with and without `default_permissions`.
- xfstests (`63a29724`), quick generic tests: 151 of 169 pass, and [Compatibility](../docs/compatibility.md) accounts for the other 18. We left out 405 by the
  requirements in their text, and 59 skipped themselves. Its `common/rc` had to be taught our type's name and to unmount by path. 683 to 685 failed before
  the fixes. 069, 615, 632 and 748 overran a first limit of 150 s, and passed within 700 s.
- fsx from xfstests: four runs side by side were clean when a limit of 20 minutes ended them, after 966,071 operations in all. Two whole runs of 100,000 were clean just before the fixes.

## The long runs
The first million steps, 16 seeds of 62,500, ended early for 8 seeds. None was a fault that the mount can mend. Five gave ENAMETOOLONG for ENOENT in a removed directory,
two were the sticky directory, and one was a set-gid bit that the kernel took by a directory's old attributes. Each is now documented and has a narrow rule in `tolerated.rs`.

**The second million passed:** seeds 201 to 232, 31,250 steps each, which with the audits made 1,662,097 calls, through 4,808 moves and 992 takeovers. The test tolerated 2,475
differences, all of them errors. Seeds 209 and 211 were run twice, since the test itself had called `up` while the server that it killed was still dying. That build had these
fixes, but its sources were rebased while it compiled, so it is no exact commit.

So we ran a third million at `058ac57`: seeds 301 to 340, 25,000 steps each. 39 passed. Seed 323 met one more second reason in a removed directory,
ENOTDIR for a trailing slash, which is now tolerated with the others. Its second run is not recorded here.
