# 150. An outside check of the caching rules

Somebody who wrote none of it read the lease of one second ([123](123-a-lease-of-one-second.md)), the fences ([124](124-a-lease-without-appends.md)), and roaming and kept listings
([143](143-walking-a-tree.md)), looking for an order of events that gives a stale read. Two were suspected. Both were staged in `cache_leases.rs`, where the judge of histories rejected them, and both are mended.
Neither had been found by seeds, since each needs a handover at an unusual moment.

## A successor that has no room for a client's capabilities
A credential that has used three quarters of its memory gets no more capabilities. If a session of such a credential came back to a successor, its claim was refused and it was told to empty its cache.
But it also counted as back at once. So its read grants no longer held changes up, and no capability did either. Until the revoke arrived, or the predecessor's lease ended, it read what others had changed.
A fleet that fills its share of memory meets the first half of that at every takeover.

**The mend.** Such a session stays absent until it has emptied its cache or that revoke has lapsed. Doing so for every session that is emptying its cache would need no flag. But it would keep each roaming session
absent for one more round trip, and all changes wait for those.

## The last half second of a long lease
The ledger stopped saying that long leases run once each had under a second left, since a successor outwaits a second anyway. But a successor also takes a session's journaled absence off what it outwaits.
For a client that was granted 10 s and then lost its connection, that is 1.6 s less 8 s, so it waited for nothing. A handover in the last half second of that lease let a change pass, and the client still read the old state.

**The mend.** A long lease counts as one to its very end.

The script needs a renewal just after an append and the holder's upkeep soon after that. Coarser sweeps missed it, the last failed at its 65th phase, and the test keeps the eight around it. A change of the simulator's timing
could move the gap away from those.

## Read, and nothing found
These were reasoned about and not staged.

| | Why it holds |
|---|---|
| A kept directory, with a link, a rename or an unlink of the same client in flight | A link forgets its file when it is sent. A rename keeps nothing, and nothing that is kept is cached afresh until the reply |
| A declined answer that changes which directory is noted as a file's home | The other directory is then not kept, so the rank revokes it |
| A kept listing in a tree that is being sealed, or across ranks | The rank ignores `kept` for a change that is only answered safely, or has a remote part |
| A run that is given back while answers are on their way | All earlier requests are barred from the cache |
| A roamer through two takeovers, or in a directory that migrates | It roams in the ledger until its cache is empty, and no directory counts as vacant meanwhile |
| A revoke that waits in line behind a message with no lease | Every later answer and renewal waits behind it |
| A fence that is sealed late, or by a successor that then dies | Each successor seals all eight, and counts from the last |

Nothing was run through mounts, so the kernel's own caches were not part of this check.
