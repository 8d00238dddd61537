# I11. `rankfs chaos` fails on a busy machine, by its bystanders' waits

State: partly mended

**How it showed.** In the runs of [journal 154](154-an-outside-check-after-the-first-mends.md), some calls that no fault excused took over 250 ms, often in the first two seconds. It had been seen before the mends too.

**Cause.** There are two, at least.
- **The store.** Chaos now times one-byte writes that go straight to both pools. In 30 s on RADOS with no fault, 160 of them took over 250 ms, and so did 69 calls of bystanders, 63 of them an `fsync` or a `close`. The store's own stalls explained all but 4.
- **Want of processors.** In one run each mount's threads had run for under 4 s and waited over 80 s for a core, about 3 ms at each wake-up, and the servers fared alike.

**Mend.** The check was wrong to blame rankfs for the store. A bystander's limit is still 250 ms, but the time for which such a plain write was kept waiting over 100 ms is not counted. On a store that answers sooner, the check is as it was.
Only `--starved` is meant to excuse a busy machine.

**Test.** The case `chaos_finds_bystanders_waiting`, which is expected to fail, and may pass on a quiet machine.

**Review.** The new check excused more than the store's own time. It took off every moment at which any of eight probes was slow, so a store that always took 101 ms would have excused any wait. What is taken off is now at most four times the longest such write during the call: `a_store_that_is_always_a_little_slow_excuses_no_long_wait`.
And a fault that comes while a call is still waiting for the store now counts as having come in time to explain it.
The check is still much blunter on a slow store. In two runs on RADOS on an overloaded machine, stalls covered about 80% of the time, and a hang of 1 s at a random moment would have passed in 65% and 87% of tries. A probe that waits for a core is also taken for a stall: on a tmpfs that came to 0.3 s in 124 s.
So only a run on the local store, or on a quiet Ceph, says much about bystanders.

Somebody else read that limit of four: it only narrows what is excused.

**Review.** A third reader found that the probes ran on the conductor's only thread, which blocks while it starts a node or changes a packet filter. So a probe that was under way then was taken for a stall of the store, and excused a bystander just as a fault began or ended. They now have a thread of their own. How much that had excused was not measured, and it has no test.
Two things are still wider than they need be: a stall of the data pool excuses calls that do not use it, and a probe that waits for a core counts as a stall.

**Review.** Of the probes' own thread, by reading: the judge takes stalls from every log, the limits are the same, and the move can only make fewer stalls. A probe that is still waiting when the run ends is dropped, which excuses nothing.
