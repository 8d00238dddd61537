# 236. Taking handshakes and maps out of a takeover

**Problem.** At Kestrel's load a killed holder cost 3.2 to 3.7 s, and other ranks 1.9 to 2.5. Every client of the rank makes a TLS handshake with the successor just then, at about 0.5 ms for each end.
And the whole rank map, 4 KB at 64 ranks, went to every client at each change and every 2 s.

## Spare connections
| Option | |
|---|---|
| Resume TLS sessions | All servers would share a ticket key, and the key exchange and the TCP handshake would remain. Not built |
| One connection to each server, for all ranks | Fewer connections only if one standby serves many ranks, and sessions would need multiplexing. Not built |
| **For each session, an idle connection to its rank's standby** | Kept. It carries nothing before its hello, so the session's protocol is unchanged |

The monitors name each rank's likely successor. That is beside the map and not in it, since the map is stored. The holder could have named it, but from the thread that serves.

**What it costs.** A standby has as many connections as its holder, at 14 to 18 KB each ([11](11-handshakes-and-real-processes.md)), and a client twice as many sockets, each with a keepalive every 4 s.
It gains nothing for a standby that is under about ten seconds old, or for a rank that goes to another rank's standby.

`bench kestrel` on the local store, optimised without LTO, on four cores of a machine at a load of 60 to 210. The two builds also differ by unrelated changes. Only the first column, from a profile of the stall, is steady enough to go by.

| | Daemons' handshakes, core-s | Stall, s | Other ranks, s |
|---|---|---|---|
| `--clients 4000 --ranks 4 --rate 4000`, before | 2.31 | 17.1 | 14.5 |
| With spares | 0.23 | 6.6 | 3.1 |
| `--clients 3000 --ranks 2 --rate 1500`, before | 0.77, 0.99 | 40.7, 48.0 | 1.6, 1.9 |
| With spares | 0.23, 0.06 | 28.0, 53.7 | 1.2, 0.23 |

**Kestrel's full load has not been measured.** In the last four runs the takeover's phases took under 0.6 s and the cores were mostly idle, so the long stalls have another cause.
It is probably the generator's pacing, at one request in two seconds for each client, since a change is timed until its `fsync` returns. In the very last, the rank was active after 0.36 s, and the p99 normal after 0.63.

## Updates of the map
After its first map, a subscriber gets what has changed since the last message on that connection: each list as its unchanged ends and a new middle. At 64 ranks a takeover's update is under a fortieth of the map, and a repeat has two bytes of body.
A rack's takeovers change slots all over the list, and so still send most of it. The number of messages is the same. Its gain in time was not measured, and with four ranks it can have had none above.

## Capabilities
`storm`'s clients had 440 capabilities each and not 2,000, because they read all of a neighbour's inputs, and one lease on the directory then covered them. They now read three of each neighbour's, and hold 2,010.

**Taking them back lazily was not built.** With 1,000 such clients and spares, the whole stall took 1.25 core-seconds in all processes, of which handshakes had 0.003 and the clients 0.5. The profile is flat: the largest entries are the clients' encoding of their lists, and `Reclaimed::add`, at about 4% each.
The design that looks right: welcome a session without its list, keep it among the absent readers, and ask for the list when a change meets one of its read grants, or else in the background. That splits "absent" in two, and a session that is welcome renews the lease that a change would outwait.
A cheaper step is to have the backlog feed all hellos before any list, since `reconnect` ends with the last hello.

**Review.** By a non-author, with [233](233-overlapping-the-timers.md#review). Nothing was found. [267](267-storms-and-the-ledgers-bound.md) has figures at full size.
