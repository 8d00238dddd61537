# A313. On a full store, stores through a mapping are lost once the buffers are full

State: mended

**How it showed.** Of 160 MiB that were stored through a mapping, 96 landed once there was room. `msync` and `close` gave ENOSPC. Stores in over 1,024 places were lost in the same way, with under 10 MiB held.

**Cause.** A store cannot be refused when it is made, and the kernel marks a page clean even if its write-back fails.

| Option | Verdict |
|---|---|
| Take them all | On paper. The mount's memory would have no bound, and its death would lose everybody's held bytes |
| Put them on the node's own disk | On paper. That only moves the bound, and many nodes have none |
| Refuse the page fault, as a local disk does | FUSE does not tell the mount of a first store to a page that has been read |
| **Let the write-back wait** | Chosen (`contents/stalls.rs`). The kernel keeps the pages, and slows down whoever makes more |

Waiting was first dropped, on paper, for fear that it would stop the whole mount's write-back. But that rank's files can take no stores then anyway, and it is the same wait as for a rank that is down.

**What it costs.** Such a program cannot be killed until there is room. Its own file may be what fills the store, and a mapped file is not freed. So removing the file ends the wait: the stores are dropped, and the file can no longer be read.
A program that maps a nameless scratch file thus gets SIGBUS, as on a full local disk. Before, it read zeros.

**Tests.** The cases of A313 in `cases/store/full.py` and `cases/store/full_mappings.py`.
