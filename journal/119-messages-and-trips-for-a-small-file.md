# 119. Messages and trips for a small file

**Problem.** `tar -x` sent five messages for each file, and a task of `workflow` caused about 160. I logged every request of the kernel's and every message, in a build that was not kept.

## `tar -x`, as root
For Python's library, 1,862 files. The second column already has [small files](118-small-files-through-the-rank.md) inline.

| | Before | After |
|---|---|---|
| **Messages** | 9,868 | 6,141 |
| Writes from the kernel | 19,407 | 10,951 |
| Looks for `security.capability` | 3,842 | 1,863 |
| Look-ups, one for each part of each path | 10,777 | 10,257 |
| Create, three `setattr`s, flush and release | 6 a file | 6 a file |

The first column's trips include 120 files of the benchmark's next stage.

- **The times go with the commit.** `futimens` first had to commit the file, or the commit would move the time again. One message now does both. If the rank refuses the times, the commit is sent again without them.
  It names the file's version, so that a killed job's times cannot land on its rerun's bytes.
- **A `chown` or `chmod` that changes nothing is answered from the cache,** if this client changed the open file in the last 4 ms. All that it would do is move the ctime, and on a disk with a coarse clock it would not do that either.
  Files with set-id bits, extended attributes or a seal's mark always go to the rank. This suits the benchmark, whose files are root's. An ordinary user's `tar` makes no such call, and sends two messages a file.
- **A new file that is only written goes round the page cache.** The kernel cuts a cached write in two where it begins inside a page, and `tar` writes 10,240 bytes at a time. The next `open` drops those pages anyway.
  While the maker has it open, the file's other openings go round too, since a cached reader could see zeros at its end.

With each of the last two turned off, in turn on one cluster, `tar` took 6.3, 5.8 and 7.7 s without the first and 6.3, 5.0 and 5.1 without the second, against 6.3, 4.9 and 4.6. An earlier set gave 7.5, 5.7, 6.9 and 6.5, 5.9, 6.4 against 7.6, 5.3, 5.2.
So the message is worth about a fifth, and the trips perhaps a tenth, which is within the noise.

**What must still wait for the rank.** I looked for a way to answer a create, a `chmod` or a `close` at once. Another client's next read must see each of them, so the rank would have to recall them from the writer first. A writer that had died or
paused would then hold readers up until its eviction, which is the lock that [witnesses](126-witnesses.md) have just removed. So three messages are the least, and they are nearly all of the time: the file system that does nothing takes 0.46 s for the same trips.

## `workflow`
135 tasks, sealed: 21,990 requests before, and 10,720 after. About 70 a task were `stat`s of the task's own directory, which Python makes at every import. The task's first create had revoked the driver's lease there, and counts that change under
a cache are not leased for a second, which each further create renewed. Now a session that has made two changes in a row may lease them meanwhile. It gives them back with its next change, so that costs no revoke.
With two writers taking turns, neither gets them. Intents, which landed in between, removed the `stat` after each create.

A task's node still sends about 17 look-ups, 12 `stat`s, 9 creates, 6 commits and 6 reads of extents. It leaves the kernel about 1,100 times, and 730 of those are look-ups.

## Reading a tree
Each file took a request for its extents, and a read of the store. A small file now takes only the request, and usually not even that. The client remembers the order of its last listings. Each file that is read in its turn, by name or by inode number
as `cp -r` goes, earns the right to fetch two more, sixteen to a request. The rank leaves out whatever the credential or the caller may not read, and whatever it would have to wait for.

| Option | Why not |
|---|---|
| Send the bytes with the look-up | `ls -l` and `find` would load every file |
| Send a directory's files at its first read | Python reads 100 files of a tree of 1,862, from directories that it has listed |
| Let the rank pick the next inode numbers | `tar` makes files in one order, and most programs read them in another |

Those were rejected on paper. Reading the tree took 3,400 requests, then 1,976, and 605 once a session could cache its first answers in a directory.

## Random pages
`rankfs bench random-io` is new. Before this work, a write with `fsync` ran at 0.97 and 0.83 of ceph-fuse's rate, in a large file and a small one, and a read at 0.78 and 1.47 (one run each). So the quarter and the half of the first round had mostly gone already.
A commit that an `fsync` waits for now says so, which saves the trip that asked the rank to hurry. A small fetch runs on the thread that will answer the kernel, and asks RADOS for no attributes.

## The results
At `3baf13b` with `46f2008`, on RADOS with three copies and one witness, on virtual machines of 8 cores that ran nothing else. Their hosts withheld about a tenth of the processor time, and their speed drifted. The file systems took turns, and every run is here.

| Seconds | rankfs | ceph-fuse | Times as fast | Aim |
|---|---|---|---|---|
| `programs`: `tar -x` | 9.5, 7.1, 8.8 | 17.8, 15.3, 16.5 | 1.9, 2.2, 1.9 | 3: **missed** |
| `programs`: reading the tree | 2.0, 1.6, 1.7 | 15.5, 16.2, 17.1 | 7.8, 10, 10 | 5: met |
| `workflow`, 225 tasks | 19.7, 18.7, 20.8 | 42.8, 42.5, 36.1 | 2.2, 2.3, 1.7 | 5: **missed** |
| The same, sealed | 17.0, 15.5, 12.7 | | 2.5, 2.7, 2.8 | **missed** |

Before this work, in one pair of runs, `tar -x` took 11.4 s against 12.1, and reading 6.0 s against 13.5. Changes to the mount and to intents landed in between, and have their part in the gain.

On another such machine, with all six mounted at once. The reader is `find` and `cksum`. The file system that does nothing keeps no bytes, so it has one mount and cannot run `workflow`. Those last figures are one run each, on the first machine.

| Seconds | rankfs | ceph-fuse | JuiceFS | MooseFS | Does nothing | Local disk |
|---|---|---|---|---|---|---|
| `tar -x` | 7.1, 7.6, 4.4 | 10.6, 13.6, 9.7 | 15.7, 16.3, 13.2 | 15.2, 13.5, 14.2 | 0.46, 0.47, 0.44 | 0.47, 0.62, 0.57 |
| Reading | 1.5, 1.6, 1.3 | 9.9, 9.5, 8.3 | 3.4, 4.0, 2.6 | 3.6, 3.1, 2.6 | 0.74, 0.81, 0.67 | 0.06, 0.08, 0.06 |
| `workflow` | As above | As above | 10.3 | 21.3 | | 3.4 |

| | rankfs | Against | Aim |
|---|---|---|---|
| A cold start of Python from a sealed tree, seconds | 0.57, 0.44, 0.47 | A local disk: 0.15, 0.16, 0.14 | 2.5 times: **missed,** at 2.8 to 3.8 |
| The same through the tree's own mount | 0.52, 0.39, 0.38 | | **Missed** in two runs of three, at 2.4 to 3.5 |
| Writes with `fsync` a second, in 1 GiB | 169, 128, 187 | ceph-fuse: 173, 152, 158 | Level, within the noise |
| The same in 16 MiB | 189, 171, 171 | 154, 146, 191 | Level, within the noise |
| Reads a second, in 1 GiB | 995, 1,003, 1,092 | 1,132, 1,108, 1,194 | **Missed** by a tenth |
| The same in 16 MiB | 3,241, 3,310, 2,672 | 1,881, 1,868, 2,109 | Met |

**Where `tar`'s time goes.** In one logged run of 6.6 s, 3.0 s went to waiting for 6,000 replies, at 400 to 540 µs each. With no witness those took 220 to 390 µs. Another 0.9 s went to waking `tar` after each reply, and 0.9 s to the 143 files that
need a block. So it is bound by the waking of threads, which is slow on these machines. With servers that spin for longer (`3cab902`, since removed) it was 1.9 to 2.3 times as fast as ceph-fuse, in six pairs. I had guessed that small files and two fewer messages would be enough.

**A cold start** makes 107 requests for extents and 32 reads of the store, one after another. A mount now connects to the data pool when it starts, where its first job used to wait for that. Fetching a whole `__pycache__` at its first read would save most of the
requests, but would double what a rank sends to each of thousands of cold nodes, so I did not try it.

A random read of a large file fetches and verifies 16 KiB for its 4. I did not find out whether that is the tenth.
