# H1520. A revoked monitor is trusted by all that dial it

State: open for a client that has just started. The rest is mended

**How it showed.** A monitor was stopped, revoked and started again. The holders reported to it, with their busiest paths, and a client took its rank map.

**Found by.** A tester, which is a model, on real processes.

**Cause.** Only accepted connections are checked against the revocations.

**Mend.** A monitor that finds its own credential revoked exits. For one that does not know or care, each driver now judges whom it has dialed (`net/src/driver/dialed.rs`). A daemon says nothing to a revoked monitor or server. It used to send such a monitor its newer orders, with the key of all tokens. A client has no list, so it names its monitors to each server that it reaches, and to one of them every minute. It drops one that a server calls revoked.

**Weighed and not built.** Putting the revoked monitors in the clients' map: a client that listens to the revoked one would never get that map.

**Cost.** One short message on each of a client's connections, and one a minute. A revoked monitor that reads another store no longer learns of its revocation from the servers, and so runs on.

**What is left.** A client or command that has just started believes a revoked monitor until it reaches a server. Its own folder is the same before and after the revocation, and the monitor can say just what it said before. Requiring a second monitor would stop every client while only one answers, and fail against two revoked ones. Take that address off the list of monitors.

**Tried.** This entry once said that no mend exists. But a client can also read the data pool, which has a list of the revocations. Reading that before believing a monitor worked for mounts and commands.
In the C library it made a program abort inside librados, if it exited while Ceph was silent and the connection was still being made. It also gives every short program a connection to Ceph, and proves nothing while the pool is silent.
That code was lost before it was merged. A way left is to read the list in a child process.

**Test.** The cases of H1520. `no_client_is_guided_by_a_revoked_monitor_that_does_not_know_it` is expected to fail.
