# Broken paths, dead connections, and other people's pools

Tests from outside put a cluster through the ordinary troubles of a Ceph site. It had been built for a store that is either there or away, for everyone alike. All times below were taken on a busy machine.

## A server that cannot reach one OSD
**Problem.** Servers were judged by whether they could read the rank map ([08](08-telling-dead-from-slow.md), which lists this as not covered). With the path from a holder to its journal's OSD cut, a `mkdir` hung for
the test's 90 s beside two idle standbys. A standby that was cut off in the same way went on saying that it was warm, and was chosen.

| Way | Verdict |
|---|---|
| Depose a holder whose journal makes no progress | It would pass a rank from server to server for as long as an OSD is down, as journal 08 found |
| The same, if its follower still reads that journal | A read may succeed where a write hangs, as when only a replica is silent, so it would still flap. It also misses a table, or the manifest during a takeover |
| **Compare like with like, on whichever object is stuck** | **Chosen** (6304f14) |

A server watches all its operations on the store, whatever work they belong to. If one has been open for 2 s, it probes that object, as it does the rank map. If the probes get no answer for 4 s, its beacon says so, the
monitors have every server probe that object, and the rank goes only to a standby that has been answered for it without a break for 3 s. If nobody is answered, nothing moves. A server remembers the object until a probe is answered,
and until then is not a successor for this cause, so two servers with different broken paths cannot pass a rank back and forth. A standby with such an object is not warm, and is chosen last.

The `mkdir` now takes 9.7 s, and 0.2 s when the cut standby is passed over. **Not covered:** a path that lets a server's reads through and not its writes. `status` names the object, and `rankfs rank fail` moves the rank.

## A connection that librados never gives up
**Problem.** After Ceph's monitor had been away for longer than a ticket lasts, or after a key was changed, a process's connection waited for ever at the next restart of an OSD. A blocklisted one failed for ever. A new connection worked at once.

The simple cure is to replace any connection that has been stuck for 10 s. But in an outage 12,000 mounts would then all keep reconnecting to Ceph's monitors, and every open write would become one of unknown outcome. So the same comparison is made here:
the old connection is asked about the stuck object, then a new one, and the new one takes over only if it alone is answered. Failed experiments back off to a minute apart. The new connection must lead to the same Ceph cluster and pool, by their ids.

What was open on the old connection ends as "unknown", which every caller already had to handle. A late write cannot get past a fence, since the OSD checks the guard when it applies the write.
librados makes no callbacks once it is shut down, so the buffers of operations in flight moved from the callbacks' hands to a table, which is cleared after the shutdown.

| Trouble | Before | Now |
|---|---|---|
| A mount's connection is blocklisted | It never worked again | One fsync takes 2.0 s |
| Tickets expire, then OSDs restart | Servers and mounts hung | The first writes of an idle mount take 10.6 s |
| The clients' key and keyring file are changed | The same, and nothing was purged | 10.8 s, and 100 deleted blocks are gone after 25 s |

The outside test of the last still reports a failure. It counts the deleted blocks as soon as the old mount's writes have ended, which it expected to take a minute, and at 11 s the purge has not begun on a healthy cluster either.
The 25 s are from a copy of it that waits up to that minute.

## Two clusters in one pool
**Problem.** `init` looked only for a rank map, which a data pool does not have, and `up --pool` looked for nothing. The second cluster then numbered its blocks as the first had, and deleted the first's.

Each pool now has an object that names its cluster and what it holds (19e7b08). It is made exclusively, so two `init`s cannot both win, and every process reads it before it uses the pool. Ceph's own place for such a label, the pool's application metadata,
would be readable with any OSD down, but only a Ceph administrator's key can write it. So the label has a price: while its placement group is down, a daemon cannot start, nor can a new mount use file contents. A server checks the data pool's label
only when it first needs that pool, so that a dead data pool does not keep the namespace down. **Not covered:** a pool that something other than rankfs uses, which has no label and is accepted.

## A rank map from a backup
**Problem.** A record's version was the object's position. After a restore the monitors remembered a later one than the store had, so every swap was refused, and no rank was ever taken over again.

The version is now in the record. A monitor that reads an older record than it knew of before the read puts the newer one back, under a new epoch of the object, because its positions will repeat. Monitors that have restarted know of nothing newer, but the servers do.
A beacon gives the version of its server's orders, the leader decides nothing while any is ahead of its own, and a server that is sent older orders sends its own back. They hold the map, and the monitors decide the rest afresh.

**Not covered:** a restore while every monitor and server is down. The stored manifests then fence each old epoch until the map has caught up, but a revocation or a change of ranks since the copy is lost, and mounts that kept running must be mounted again.
