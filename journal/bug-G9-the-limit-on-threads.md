# G9. At their limit of threads, idle servers abort

State: partly mended

**How it showed.** With their user at its limit on threads, servers died saying that the OS could not spawn a worker.

**Cause.** The store's pools let idle threads end. A tokio pool that has none and cannot start one panics. Other pools were started only on first use.

**Mend.** The store's pools start with a thread and keep those that they gain. A daemon starts its pools when it starts. A look-up of a name, the end of a connection to Ceph and a mount's supervisor do without a thread that they cannot have.

What is left: librados starts threads of its own for a new connection, and was not tried at the limit. Nor was a mount, which opens its data pool only when it needs it.

**Test.** The case `thread_limit_kills_the_servers`.

**Cost.** A process on the local store keeps up to 96 idle threads after a burst. A mount starts its threads for heavy jobs at once. Memory was not measured.
