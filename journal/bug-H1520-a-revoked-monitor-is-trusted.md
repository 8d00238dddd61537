# H1520. A revoked monitor is trusted by all that dial it

State: open for a program of the C library that has just started, and while the data pool is silent. The rest is mended

**How it showed.** A monitor was stopped, revoked and started again. The holders reported to it, with their busiest paths, and a client took its rank map.

**Found by.** A tester, which is a model, on real processes.

**Cause.** Only accepted connections are checked against the revocations.

**Mend.** A monitor that finds its own credential revoked exits. For one that does not know or care, each driver now judges whom it has dialed (`net/src/driver/dialed.rs`). A daemon says nothing to a revoked monitor or server. It used to send such a monitor its newer orders, with the key of all tokens. A client has no list, so it names its monitors to each server that it reaches, and to one of them every minute. It drops one that a server calls revoked.

**Weighed and not built.** Putting the revoked monitors in the clients' map: a client that listens to the revoked one would never get that map.

**Cost.** One short message on each of a client's connections, and one a minute. A revoked monitor that reads another store no longer learns of its revocation from the servers, and so runs on.

**A client that has just started** believed a revoked monitor until it reached a server. Its own folder is the same before and after the revocation, and the monitor can say just what it said before. This entry once said that no mend exists. But a client can also read the data pool, which has a list of the revocations. Mounts and commands now read that before they dial (`client/src/revocations.rs`).

| Tried or weighed | |
|---|---|
| Requiring a second monitor | It would stop every client while only one answers, and fail against two revoked ones |
| Reading the list in the client's own process | In the C library it made a program abort inside librados, if it exited while Ceph was silent and the connection was still being made |
| **Reading it in a child, which ends after 2 s** | Chosen. It is the helper that the library already has for exit handlers |
| The same in the C library | Built, and taken out again. A tester's program got a SIGCHLD in 3 of 3 runs, and its `wait` got the helper in place of its own worker in 1 of 3. A way left is a go-between that is cloned with no exit signal, since `execve` would bring that back |

On RADOS, 20 runs of `rankfs fs stat /` took 1.44 to 1.61 s, against 0.66 to 0.79 without. That is three runs each, in turn, of a debug build on a busy machine. So each start costs about 40 ms and one login to Ceph, and 2 s while the data pool is silent.

**`status` and orders** now read it too, by the helper. They wait only 1 s, since they are needed when Ceph is in trouble. Whoever finds no other monitor is told that this one is revoked, and not that none answers.

**Tried again in the C library, and taken out.** `rankfs_connect` read the list by its own connection, once [exit waited](bug-A108-exit-while-librados-starts.md) for such an attempt, and the case passed. But every program then started librados as it connected.
A tester, which was a model, had another thread call `exit` in that moment: 57 of 300 programs crashed on a loaded machine, against none of 300 before. `94cc8a2f` removes it. The go-between was not built, since it would share the program's memory.

**What is left.** The C library does not read the list. If it cannot be read in that time, the client goes on as before, since names must be served while the data pool is out. A revoked monitor and a silent pool look just like a good monitor and a silent pool, so one of the two promises must give way. So still take that address off the list of monitors.

**Test.** The cases of H1520. `no_client_is_guided_by_a_revoked_monitor_that_does_not_know_it` failed before. The case of a mount that leaves such a monitor now deletes the pool's list first, or it could not be staged. `neither_status_nor_an_order_believes_a_revoked_monitor` fails on `968c2e3c`. `the_c_library_is_not_guided_by_a_revoked_monitor` and `a_command_does_without_that_monitor_while_the_data_pool_is_out` are expected to fail.
