# 240. Upkeep for a crowd

**Problem.** Three things grew with a rank's sessions. Twice a second one turn walked them all, five times over. Each renewed every 3 s for ever. And each purge named every candidate to every one.

## Turns
`fifty_thousand_sessions_get_in_and_make_no_turn_long` feeds one server 50,000 idle sessions with no sockets, and times each turn by its thread's clock. One run each, optimised, at a load of about 75.

| 20 s of an idle rank | In all | Longest turn |
|---|---|---|
| Five walks, and a sort of the nodes | 2.14 s | 42.8 ms |
| **One round, in slices of 256 every 10 ms** | 0.80 s | 1.6 ms |

Timer wheels would make an idle session free, but five kinds of deadline would each need one, and a missed entry would never be noticed. A round only makes things late: by 2 s at 50,000 sessions, and not at all below 256.
A checkpoint still clones the ledger in one turn, and a seal's census still begins in one. Neither was timed.

## Renewals
Only the last was built.

| | |
|---|---|
| End idle sessions | A session is how a census finds open files, and a new one costs a handshake and a journal write |
| One lease for a node, at the monitors | Ranks keep serving with no monitor, and a path can fail to one rank alone |
| Renew everybody less often | A dead node's lock would stay longer, or a short outage would evict |
| **Rest only sessions with no lock and no open change, and only in a crowd** | The rank counts such a session's silence from 21 s after it was heard, so it outlives as long an outage as before |

A rank allows 3 s for each thousand sessions, from 2,000 on. It stops at 24 s, because a connection that has been silent for 37 s is closed ([A315](README.md#bugs)), and a backlog must not bring 50,000 handshakes. A session that keeps making changes needs no renewal between them either.

**Cost.** A seal, a drain or a full store waits 66 s for a dead node that was resting, and not 45. A holder hears only a third of its idle nodes in 8 s, so fewer appeals can move its rank to a standby that they reach.

## Censuses
| | |
|---|---|
| Ask only sessions with a grant where the file was | Files move between directories, and an open file would have to keep a journaled grant |
| The rank notes what it has shown to each session | It would spare the messages too, and a dead node would hold up only its own files. But every path that answers a read must note it, and so must a successor. Not built |
| **The client notes it, and first gets an outline** | Inodes that one session makes at about one time have neighbouring numbers. So an outline names stretches of 4,096, and the client asks for the parts of 1,024 candidates in which it has ever met one |

A crowd's purge also begins only every two rests, unless the store needs the room or the rank is being drained. One deaf client still holds up all purges (H5, A53).

A third of the simulator's seeds now count two sessions as a crowd. It catches `NothingSeen` by script and by chance, and `RestIsSilence` by script.

## Review
See [journal 226](226-readers.md#review) for the runs, and for [A520](bug-A520-a-file-shown-by-a-reader-is-purged.md). No test on real processes had ever had a crowd, so `crowded_from` is now a setting, and chaos uses it.
Three cases in `cases/failures/crowds.py` are new. A node that took a lock late in a rest outlived a pause of 38 s, and lost the lock 45 and 46 s into the next. One that died in its rest held up a seal for 62 s, and none of eight others was evicted.
That case first expected a purge to evict it, and failed. But [a purge waits ten minutes](195-evicting-for-somebodys-sake.md) for any dead node, unless the store needs the room.

A second test now takes 50,000 resting sessions through two purges. None lost its connection, so the one such loss at 48,000 in an older build was neither seen again nor traced. The longest turn took 2.6 ms at the first level of optimisation.
Each session sends one renewal in 24 s and answers an outline in 52, which makes 3,050 messages a second. That is under 5% from 58,000 requests a second on. `rankfs_rank_upkeep_messages_total` counts them.
