# Databases that share memory through a file

## The problem
Two nodes that had one LMDB open and committed strictly in turn kept 11 of 20 commits. With short jobs on two nodes, six at a time, all six came to wait in a futex for good. Jobs that only read failed 40 of 118 times with `MDB_BAD_RSLOT`.
SQLite in WAL mode gave "disk I/O error" and "malformed", though not in every run ([B250](bug-B250-shared-memory-loses-commits.md)). Both keep state in a mapped file, and read it with no system call.

## Options
| Option | Verdict |
|---|---|
| **A writer's lease for the page faults** of files that two nodes have open for writing | Not built. It could pass the test of strict turns, and no more. LMDB's mutexes are futexes, whose waiters another kernel cannot wake. And the kernel goes on serving mapped pages while their mount is paused or cut off, so each lapse would lose commits again |
| Refuse `mmap` | FUSE sends no request for it. ENODEV for all direct openings is a setting of the whole mount, and stops both databases on one node too |
| SIGBUS at the second node's first fault | No clear error, and it cannot tell these from stores under a lock, which work |
| Refuse a shared lock on any file that another node has mapped writable | It breaks mappings that are read under a shared lock and stored to under an exclusive one. SQLite also locks before it maps |
| Recognise the handshake alone: try one byte exclusively, then keep it shared | That is also how jobs elect a leader and wait for it. Only the first process shows more, by mapping or truncating the file, and it may have left before two others join. So the file would need a lasting mark, to cover the same two programs |
| Make SQLite right, by letting its write lock exclude other nodes' read locks | Right while all live. But a writer's node can die with the header published and the log not, and nodes that stay attached never recover it |
| **The handshake and the file's name; one node at a time** | Built first, in the client alone: the shared lock came only from the node's own exclusive one, or beside another of its owners. It passed every case. But jobs that only read a WAL database on two nodes, which had been right, took turns: 37 in 8 s against 95. One that overlapped another for 10 s would have failed. It is commit `42f8954e` |
| **The same, but only a node that changes the memory keeps others out** | Chosen. Those readers made 79. `mount/src/ops/shared_memory.rs` has the rules |

The figures are single runs at a load of about 80 on 32 cores.

## Details that were not obvious
- **A joiner must not outlive its probe's reason.** A process that finds the byte taken does not initialise the memory. If the holder was a dead node, whose eviction comes just then, the joiner would use memory that lacks that node's last stores. Hence the second rule.
- **But on one node the last user often leaves just as the next joins,** and that must work. So a lock that its own node has given up since the probe is enough.
- **SQLite's readers take the write lock too,** to recover the log after initialising. They do so outside a transaction, which tells them from writers. The first process counts as a changer until its first read, or a node that joined before the recovery would block it.
- **Two nodes that have both joined as readers block each other's writes** until one leaves. Jobs that start together would meet that at once, so a node waits half a second before it joins another.
- **A refusal waits that half second too.** At first it came at once, and SQLite gave up after its hundred tries, in 10 s. Now those take a minute, and jobs that write for less simply take turns.
- **LMDB's readers cannot be spared,** since each takes a slot in the memory. `MDB_NOLOCK` is its own answer for readers on several nodes.

## Result
Six processes on two nodes kept opening one WAL database for 45 s, two of them to write. At `44879182` they had 9 errors that speak of damage, 2 failed checks and 2 stale counts, in 409 connections that ended well.
With the chosen rules they had 2 of "database is locked" and nothing else, in 277. With the wait before a refusal they had 3, in 140, at a load of 140.
The script that first showed the defect then passed its five rounds with no error at all.

## Cost
A process that opens such a database makes up to two more lock requests and four queries. No other file pays anything. A program that merely uses the same name, byte and handshake is refused like a database.
Other users of shared memory in files, such as Berkeley DB's environments, are not recognised.

## Review
Somebody who had not written it tried these on real processes, at a load of 60 to 100.

| Trial | Result |
|---|---|
| Seven threads in three processes on three nodes, three of them writing, for 90 s, with two takeovers and a mount paused for 5 s | 367 commits, all kept, and no stale count or failed check |
| Twelve processes on six nodes that only read a WAL database, each opening it again and again, read-write, read-only or without the right to write | No error. But 1,232 connections in 60 s against 3,714 at `44879182`, and the slowest took 5.2 s against 0.6 s |
| A reader's node dies | A writer with Python's default patience got "database is locked". A patient one went on after 44 s |
| A node that writes to both kinds of database is paused until it is evicted, with a takeover meanwhile and two nodes waiting to join. Then it wakes | It committed nothing more. All 225 and 11 commits were kept |
| Two nodes join as readers, and then both write | One got "database is locked" after its 10 s. The other wrote once that had left |
| Three nodes each open an LMDB once, read-only but with its lock file | Two of three are refused, as designed. At `44879182` all nine such readers ended well, so for them this is a loss, and they must now ask for `MDB_NOLOCK` |
| A plain lock on the first byte of `cache-lock` | Refused: [B371](bug-B371-a-plain-lock-is-taken-for-lmdbs.md) |

The cases that allow a refusal still demand every commit that succeeded, so they are as strict as the scripts that they replace.
