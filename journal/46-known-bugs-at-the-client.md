# Five bugs at the client's edges, and one limit

**`link` refused if the unlinking thread woke late.** [Entry 25](25-what-chaos-found.md) hid a `stat` from the kernel for one second
after an unlink, by when the kernel was assumed to have counted it.
- *Hide it for ever.* That was the obvious fix, and it showed a second wrong answer. The kernel drops the size along with the count, so
  for that second a reader already saw a file end too early, every time.
- *Wait for the directory's lock,* by invalidating an entry. A `link` can hold that lock while it waits for the same attributes.
- **Chosen:** hide it until the thread has shown that it ran: it asks again, or `/proc` has it asleep, gone or running its own code.
  Attributes that the kernel wants for a read are never hidden, and carry a spare link instead.

Hiding still made the kernel drop the size that another thread's read had asked for, so the `stat` now *waits* for that sign
instead ([67](67-the-size-that-the-kernel-keeps.md)). A caller that the mount's `/proc` cannot see gives no sign, so there the `stat` is still hidden, but never while the
size is being renewed. (I first allowed such a caller one second instead, and a review caught that this was the old bug again.)
The late wake itself is tested without the kernel, since we cannot make it.

**A revoked client hung once its rank had moved.** Monitors just closed its connections, so it never learnt of a holder that could refuse it.
Giving it the map would tell a stolen key where the servers are. They now say `Revoked`, and every call fails with `EACCES`, or `EIO` if it
was sent and is undecided.

**A handle of a rank that never existed waited for ever.** Answering `ESTALE` whenever our map lacks the rank would be wrong just after a rank is
added, and so would a time limit, or a majority of monitors: they may all be behind. But the monitor that added a rank knows of it.
So the handle is stale once *every* monitor, asked afresh, lacks it. While one is down, such a call waits.

**`exit` could crash in librados,** whose destructors free what its threads use. Our own handler now runs first and shuts it down. A call from
a program's own exit handler has no thread variables left for the runtime, so it gets a thread. The price: contents may not be writable from there.
We never reproduced the crash itself; the test checks that librados's threads are gone in time.

**Truncating a terabyte was one record,** of half a million rows. Setting the size and purging later keeps it atomic, but then every growth of the file,
every move and the audit must know of rows beyond its end, and regrowing it must wait for them. Instead a rank drops at most 1,024 chunks from the end, and
the client asks again. The price: above 4 GiB of data, others can see sizes in between, and a client that dies leaves one.

**`getcwd` after another client's move is the kernel's limit.** It reads the kernel's own tree and asks us nothing, and FUSE has no notice
that moves an entry. Only a look-up of the new name does, and between parents that can fail, which is why we avoid it there (entry 25).
ceph-fuse gives the old path too, but catches up after that look-up between parents as well. We prefer a `rename` that never fails with `ESTALE`.
