# 266. Judging servers by the time that they lose

**Problem.** [231](231-judging-by-service.md) sorted beacons into late and punctual. That was too coarse both ways. A late gap counted whole, so a loss of 70% passed for a collapse and sent a rank back
([G490](bug-G490-bursts-move-a-rank-back-and-forth.md)). And one late beacon in 8 s barred a standby, however ill the holder ([G491](bug-G491-a-standbys-slight-pauses-delay-takeovers.md)).

**The rule.** There is one measure: how much of its last 8 s a server has lost. That is what it says that it stood still, or a whole late gap that this does not explain. A holder limps at a half.
It is replaced if the standby, and half of the other servers, have run for most of the time and for twice as long.

A stall no longer counts the processor time that the process got during it. Under a cgroup's quota, several threads use that up within one nap of the measuring thread, so any quota would look like a loss of nearly all.
That thread also has the priority of those that serve, so the server's own work does not delay it.

## What was tried
| | |
|---|---|
| A standby two grades better than the holder, such as under a quarter lost against over a half | Built first. Under overload it moved a rank within nine minutes. All six servers' threads then waited for a core 35 to 55% of the time, so some pair soon differs by that much. It also sent a rank back to a server straight after a pause of 10 s |
| A pause before each return, which doubles | The rank still goes round, only slower |
| Doubt only a server that recovered as soon as it was relieved | A throttled one does not, since it then replays the journal as a standby |
| A collapse only if the holder does less work than when it was punctual | A holder that was idle and then falls ill would never be relieved |
| **A collapse at nine tenths, truly lost** | Kept. A server that gets a tenth of a core or more is never sent back. A return now takes 7.2 s and not 6.4 |

## False alarms
**The goal of an hour of overload without one is missed,** probably because of this rule: ranks moved six times ([G533](bug-G533-overload-moves-ranks-of-healthy-holders.md)). [310](310-comparing-holders-with-holders.md) amends it.
The shorter timers of [265](265-a-rack-with-one-of-cephs-monitors.md) raised none in that hour.

## The clients that `hot-file` evicted
`rankfs bench hot-file --clients 400 --ranks 4` once evicted two live clients at a load of 250 to 350, and left no logs. The same build, `44879182`, did it again on RADOS and three crowded cores, 72 times in four minutes.
Each of the generator's two threads played 200 clients. Each had run for 2.8 s of its 217, and waited for a core for 214, and 60% of their sockets had unread bytes. So it was the generator that was starved, and a rank
cannot tell such a client from a dead one. That it was the same in the first run is likely, and not proved.
