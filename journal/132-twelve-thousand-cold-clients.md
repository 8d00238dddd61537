# 132. Twelve thousand cold clients, and why the monitors were busy

**Problem.** 12,000 cold clients should start one sealed environment within 5 s. On 8 cores they took 26 s, and the monitors used more of the processor than the holder ([111](111-what-leases-and-seals-gained.md)).

**The monitors' time was handshakes.** A client whose request was 100 ms overdue suspected a takeover, and dialed the other two monitors. In a storm every request is overdue, so that made 24,000 more handshakes, which made every request later.
Now a worried client first asks the monitor that it has, and dials the others only if that one is silent (`86ad6f3`).

| On 8 cores, once each | Before | After |
|---|---|---|
| The monitors' core-seconds | 46.8 | 5.7 |
| Until all have started, s | 24.4 | 17.3 |

The clients themselves need over 60 core-seconds, so 8 cores cannot show 5 s.

**The other jobs** stood behind the storm twice (`c33fcfe`).

- Handshakes ran on the threads that serve established connections. They now have their own.
- A rank takes sessions in turn, so a job had one turn in 12,001. All readers of sealed trees now count as one tenant, with one share.

**Result.** `bench imports --seal --clients 12000 --workers 20` at `bcfe7ca`, on 32 idle cores with the local store. These are names and attributes, without contents.

| | Goal | Three runs | |
|---|---|---|---|
| All have started, alone | 5 s | 3.5, 3.2, 3.4 s | met |
| The same, beside other jobs | 5 s | 3.3, 4.1, 3.3 s | met |
| Those jobs' p99 for reads, before the storm | | 3.4, 2.8, 2.5 ms | |
| During it | twice that | 264, 307, 180 ms | **missed** |

I did not find where those reads wait. The storm's clients share the machine, and the holder's threads for connections take sockets in the order in which they became ready, whoever's they are.
A run on separate machines would tell the two apart, and has not been made.
