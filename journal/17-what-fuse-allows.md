# What FUSE allows, and what the mount does about the rest

**The library.** The survey had fuser 0.18, which neither passes on interrupts nor tells `flock` from `fcntl`. 0.23 does both,
needs no libfuse, and can mount through `fusermount3`. It is pinned, because each release changes its interface.

**Threads.** fuser's own async adapter either blocks a session thread for each call, which a takeover would exhaust, or hands
every call to tokio, which adds a thread switch to cache hits. The mount polls each call once on the thread that read it, and
makes it a task only if it has to wait. [Entry 47](47-a-wake-up-costs-more-than-a-request.md) is about which threads sleep.

**Signals.** EINTR for a change that was already sent invites the program to make it again. But ignoring interrupts makes a
waiting process unkillable, because the kernel will not abandon a request that the mount has read. The interrupt itself is of
little use: it comes once, for the first signal, whether or not that is fatal, and not for the `close` of a process that is
already exiting. So a call that has waited 200 ms looks in `/proc` whether its thread is being killed. If so it is answered
EINTR, which nobody will see, and the change runs on to its one outcome. Only a wait for a lock heeds interrupts.

**Permissions.** With `default_permissions` the kernel fetches a directory's attributes before each step through it, and
that request cannot be told from a `stat`. It needs the directory's times, which no shadow has and every create revokes, so
absolute paths would hang while rank 0 is down. Without it we check `open` and `access` ourselves. The catch, which we had not
expected: the kernel opens pipes and devices without asking at all. The only request is the lookup, which does not say what it is for.
So when a user who lacks permission looks up a pipe, the mount reads the thread's system call from `/proc`, and refuses an
`open`. That gives programs the POSIX answer. It is not a defence: `O_PATH` and `/proc/self/fd` get round it, and connecting
to a socket is not checked. Sites that need one can mount with `default_permissions`, or close the directory.

**Supplementary groups** are not in the request either. Working out for each call whether they could matter needs the very
attributes that the call is about to fetch, so they are read from `/proc` at most once a second for each thread, and never for root.

**Every close is a request.** `FOPEN_NOFLUSH` would spare read-only files that, but `fcntl` locks end at the close of *any*
descriptor, and only the flush says whose. Whether a file will be locked is not known when it is opened.

**ESTALE.** An inode can be purged between its lookup and its `stat`. Answering ENOENT would be wrong for a name that was replaced
and never absent. ESTALE makes the kernel walk the path again, but only once; so a thread gets ESTALE the first time and ENOENT if
it happens again within a second.

**The page cache** is kept when the version is unchanged. Noting the version when `open` is answered would be wrong: a second opener
would be told to keep pages that the first has yet to drop. It is noted at the opening's first read.

**readdirplus** returns names only. Its attributes go into the client's cache, where a revoke reaches them, and the kernel's choice
between the two forms tells us whether the program wants any.
