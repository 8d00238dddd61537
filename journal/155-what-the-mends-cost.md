# 155. What the mends cost

Each [bug's entry](README.md#bugs) has its own costs. These are the ones that a site will notice. "Loaded" means a machine with three times as much work as cores, so such a figure shows only the size of an effect.

| Mends | Cost | Measured |
|---|---|---|
| B6 to B9 | `read` and `write` go round the kernel's page cache | Loaded: reading 512 MiB again took 3.0 s, from 0.64. 2,000 random reads in it took 877 ms, from 34 |
| B5, B12 | A look at `/proc` for some appends | Loaded: 5,000 appends of 4 KiB took 1.58 s, from 0.58 |
| B67, B68 | The first `read` or `stat` that shows what another node has added to an open file also tells the kernel its size | No |
| B6 | Lengthening a file that another node has added to waits a second if its last mapped page is dirty | |
| B80 | `fallocate` and most writes wait while an `open` with `O_TRUNC` drops the file's mapped pages | No |
| B71 | A write through the cache drops its page if that has just been read, and waits 15 ms if it has gone meanwhile | No |
| B2 | A mount keeps up to 256 MiB of the pages that it served | Loaded: filling 64 MiB through a mapping took 2.65 s, from 1.35 |
| H7 to H9 | The kernel checks permissions on root's mounts, at one more trip for each step of a path | Not by itself |
| C1, A10 | A name is looked up before it is removed or moved | Loaded, with H7: 600 contested claims took 18 to 19 s, from 13 to 14 |
| A12 | One more change for each opening that overwrites a file | No |
| A25 to A29 | Every session is sent every candidate for a purge | No |
| F2 | A restore, and `check`, read a little of every block | No |
| G14 | A silent OSD stops a whole rank if it has a copy of all eight fences, as it does with three hosts | No |
| A14, A17, A20 | `umount`, `sync` and `rankfs_disconnect` wait while a rank that has their changes is down | |
| A7, A9, A24 | After a loss, or a lost lock, a job's further changes fail until it has heard | |
| E1 to E5 | A rank whose history has gone stays down, where it used to serve | |
| E9 | The local store keeps an eighth of its disk in reserve, up to 1 GiB | |
| G1 | A holder that hears no monitor evicts nobody, so a dead client keeps its locks | |
| H10 | Under root squash, root's files that others may only write or run cannot be opened | |
| A14, A17 | A mount with no loop device, and any before Linux 6.18, waits for the journal at each change, unless it has `-o async` | Loaded: 1,000 writes took 19 s, from 0.5 |
| A140 | A chunk's row lists up to 6,144 changed ranges, where it had 128 | No |
| A140 | Long mapped stores with long gaps are committed one by one | Filling records of 1,000 bytes with such gaps took four times as long |
| A45 | An append is committed before it returns | Loaded: 80 bytes took 1.9 ms, from 0.04 |
| A7 | A job's removal, rename, truncation or overwrite waits until its changes at other ranks are safe | No |
| A7 | Through a mount or the C library, its other changes wait for that too, unless such a rank is 100 ms late | Loaded: a job that alternates between two ranks ran at 28 to 61% of its rate on one, from 64% or more |
| A9 | `client evict` refuses while a rank does not answer, unless it has `--partly`. A change that has waited 8 s at its rank goes on only while its client is heard. After a lock is taken or closed, each process's next change looks through all of the mount's | No |
| A9, C56 | A job with an exclusive lock on a rank that it has not reached for 30 s can change nothing on the others, unless most monitors say that nobody there could have evicted it | |
| C56 | Nobody is evicted for silence while most monitors are down | |
| A160, A161 | After an eviction, a job's reads, `stat`s, listings and look-ups of what lost its changes fail | |
| A115 | For 5 s after such a refused look, the user's other jobs on that mount cannot empty, replace or remove the file | |
| A55 | A script's changes fail for a while if a program that it waited for has lost its output unawares | |
| A114 | Jobs on one node that have a file open to read and write wait for each other's stores to it, and share their loss | No |
| A104 | A task waits for a neighbour's dead rank to destroy a file that its job has read elsewhere, or a link that has been followed | |
| A108 | A program of the C library that has never reached Ceph tries once more as it exits | No |
| A56 | The C library's first write waits for an attempt to connect to Ceph, and an exit handler's needs the program beside it | No |
| B5 | A look at `/proc` at a file's first write, and the first after each commit | Loaded: that write took 356 µs, from 173 |
| C14, H34 | A job's every call looks at each directory that it has open and has not listed | Loaded: with 200 of them a `stat` took 23 ms, from 0.12 |
| C30 | On root's mounts that are writable or squash root, a `stat` in a sealed tree costs about what any other does | Loaded: 288 µs, from 168 |
| C184 | A call that asks for no attributes, and overlaps its own node's rename of that directory, costs a search of `/proc`, and gets EINTR if anything is mounted inside | No |
| C185, C186, C187 | A thread that may be on its second walk is looked at in `/proc` at some of its requests, and four times a second while its call lasts. A `statx` that asks for nothing pays as in C184 | No |
| C160, C180 | Two reads of `/proc` for each ESTALE and each move that a mount follows, and one more look-up for each `rmdir` | No |
| H26 | A client's certificate ends after ten years | |
| C13 | A refused lock takes a trip to its holder first, or 3 s if that is silent | No |
| C15 | A relative path checks the directories above it, and waits up to 5 s while their rank is down | With rank 0 down, 1.3 s at most |
| G1, H5, A81 | A living client that is deaf, or cut off from a holder, is not evicted. It holds up purges and seals until it is, by hand | |
| E2 | A change is safe only after a second write to the store, and waits for the OSDs of two objects | Loaded: `mkdir` and `fsync` on a disk took 23 to 25 ms, from 10 to 11. Not on Ceph |
| E15 | A table's keys are stored twice | 18% more space for tables |
| E23 | Migrations wait on a store that is nearly full | |
| D10 | A mount keeps every name by which its kernel may have a file | No |
| F22 | A restore takes 2 s longer, and a server reads one small object before its first deletion | No |
| E38 | A rank on which files are deleted takes a checkpoint every 30 s or so | No |
| F12 | A restore makes one small write for each block | No |
| F25 | An import and a snapshot at one rank wait for each other | No |
| H18 | Nodes that share a credential can have 49,152 sessions at a rank, where they had 65,536 | |
| H25 | The status page no longer shows the busiest subtrees | |

## All together
`rankfs bench programs --target rankfs-mount`, on the local store and an idle machine of 32 cores, before the mends (`97cd377`) and after most of them (`2e5d895`). Seconds, as the median and range of three runs in turn.

| | Before | After |
|---|---|---|
| Unpack | 3.95 (3.93 to 4.32) | 6.23 (5.79 to 6.52) |
| Read | 0.99 (0.82 to 1.21) | 2.44 (2.33 to 2.52) |
| Warm starts of Python | 4.61 (3.96 to 4.70) | 6.98 (6.38 to 7.00) |
| Link | 2.24 (2.16 to 2.45) | 6.07 (5.86 to 6.21) |
| Delete | 3.39 (3.09 to 3.47) | 5.49 (5.47 to 5.67) |
| **The whole run** | **22.3** (21.0 to 24.1) | **34.5** (34.3 to 35.4) |

The warm starts also made 2,125 requests of the ranks, where they had made 4. That is the price of B6: a client keeps a file's extents only while it is open, and the kernel's pages no longer serve a second reading. 100 openings and readings of one unchanged file made 100 requests, and 100 `stat`s or bare openings made none.

The later mends, from `324734a` to `511461a`, took the whole run from 36.8 s (35.9 to 38.3) to 39.8 s (38.1 to 40.9), measured in the same way but at another time.
Those from `8c7dbf9` to `754015a` made no difference that this could show: 43.0 s (37.7 to 43.2) before, and 38.0 s (37.0 to 43.1) after.
Nor did the last ones, from `1a1109b` to `4a275f9`: 40.3 s (38.8 to 42.3) before, and 40.5 s (39.6 to 43.3) after.

## Formats
There is no upgrade from the earlier ones. An old store, peer or certificate gets an error that says so, and nothing of it is changed.

| What | From | To |
|---|---|---|
| Messages | 2 | 6 |
| Journals, tables and manifests | 9 | 11 |
| The rank map | 1 | 4 |
| A backup's index | 1 | 3 |
| Certificates | | They name their cluster, so they must be issued again |
