# F652. A read under `.snap` just before an outage holds up purges and the freeing of files

State: mended

**How it showed.** In two runs of [the outside check](325-the-outside-check-of-the-final-code.md), `find --delete` had not ended after 150 s, though all was up again. It named a client of what seems to have been a live mount.
Quotas still counted deleted files a minute later: 87 files where a walk found 61. Nothing was lost.

**Cause.** A mount makes a client for each snapshot that is read under `.snap`, and closes it after 5 to 10 idle seconds (`mount/src/past/clients.rs`). It tries for 2 s to end that client's sessions.
A rank that is down just then keeps the session, and takes it for a silent node's. Every census waits for that, until it is evicted: by the guide, after ten minutes. That wait was not timed to its end.

**Mend.** The monitors pass on a goodbye that its rank did not hear, as for any client: see [A1107](bug-A1107-an-unmount-in-an-outage-stops-freeing.md).

**Test.** The case `a_read_under_snap_before_an_outage_holds_up_no_purge`. It gave the purge 20 s while it was expected to fail. It now gives it 120 s, for slow machines, and requires that nobody is evicted. Before the mend, the purge ended with a read of the present in place of the snapshot. So it did after an outage of 9 s in place of 14.
