# `healthy` must be earned

**Problem.** `status` said healthy unless it recognised a trouble. Tests from outside found it saying so while an fsync had hung for 45 s on a stalled data pool, while a checkpoint's table held up every change, and while a slow store stopped every call.

| Way | Verdict |
|---|---|
| A warning for each of those causes | The next cause would again be missed |
| The monitors write to the data pool, and make a file on each rank, as a test | It finds one placement group in thousands, and nothing that is wrong only for one client, such as its key or its network |
| **Whoever waits says so** | **Chosen** (6304f14). It is the promise itself, and costs no message until something is late |

A client notes when each call began, and watches its operations on the data pool. Once one has waited 5 s it tells the monitors every second, with the rank or the object that it waits for. The monitors keep a count and the longest.
A wait for a file lock is a series of short calls, and so is left out by itself. Servers watch their operations on both pools in the same way, which shows a stuck checkpoint or purge before any job feels it. A rank adds what its oldest request waits for.

A client that is cut off from everything can tell nobody. So a rank warns of sessions that have been silent for 8 s while their connections stand. A killed mount's connection is closed, and so it raises no warning.

**What is still missed.** A client that stays cut off from everything is forgotten once it is evicted. A system call that is made of several calls, each under 5 s, is not seen as one wait. The usual cause of that is a slow store, which has a warning of its own from 0.5 s an append.
And any client can make the status unhealthy by lying. Its words are cut short and stripped of control characters.

`rankfs chaos` now records each time that `status` says healthy, and checks that against every call of its load on names (`HonestStatus`). It has two new faults. `cut-from-osd` drops one server's packets to one OSD. `slow-store` lets the OSDs run only in turns of 200 ms,
up to 4 s apart, because the kernel here has no `netem`, and Ceph's own injected delays must be configured before its daemons start.

## A client with no monitor
**Problem.** Mounts that were cut off from the monitors for 70 s, across a takeover, were evicted by the successor. They could reach every server, but not learn which one it was.

The successor could have excused them, as it does when it hears no monitor itself, but it cannot tell them from dead ones, and their jobs would still have waited. So a client that is in trouble and has heard no monitor for 5 s now asks the servers, one every 3 s or sooner.
Any server sends its map, and passes the client's report of its wait on. The map lists the standbys' addresses for this, since with one rank a client would otherwise know only the dead holder.

**This blunted three tests,** which we had not foreseen. They strand a client with a deposed holder, and the client now found the successor and got right answers. Two in the simulator failed, and chaos's planted breach `NoLease` gave 1 finding where its last record had 28.
They now cut that client off from the other servers too ([36](36-tests-that-were-changed.md#in-the-second-round)). With the same seed, `NoLease` then gave 37, and a run with no breach kept every promise.

## What the monitors must survive
Monitors pass every server's beacon on in one message. Hot paths of hundreds of kilobytes each took that over the limit of a message, so no monitor heard another, and no rank was taken over. A beacon now has a bound of 8 KiB. Its sender and each monitor
shorten the text in one that is over it, and a monitor takes 1,400 servers at most, so that all their beacons fit in one message.

The 1,025th revocation was refused because every client was sent the list every 2 s. No client has a use for it. It now goes only to servers, once for each new record, and may hold 2 MiB of names.
