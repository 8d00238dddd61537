# Replaying gigabytes, and serving meanwhile

**Problem.** A cold standby must replay 4 GiB of journal in 20 s and 8 GiB. That is 26 million records of four rows. At
the 500 ns a row that a commit costs, applying them one by one would take about 50 s, so that was never built.

**Choice.** Rows need no order between segments: each segment is read, verified and sorted by a job of its own, into a
run with a filter, and newer runs hide older ones. Only the ledger's notes are applied in order, and the ledger travels
to a job for that. The follower's thread does nothing for each record.

A segment's name is known only from the end of the one before. Walking the chain first would cost two round trips for
each. Instead the follower guesses, since names nearly always count up by one, and keeps up to 12 reads going. A guess is
used only once the previous segment has named it.

**The bug that guessing brought.** The time of the last seal, from which the old lease is outwaited, was taken when the
last segment's read came back. But a guessed segment can be sealed and read *before* the old holder's final append, the
one that names it, so that holder's lease could outlast the wait. The model test found it, in longer runs, after its
usual 256 cases had passed. The time is now taken when the whole chain is known.

**Paying the debt.** Writers are throttled at 128 MiB of journal. A successor that applied that rule to what it
inherited would stall until its first checkpoint, longer than the replay itself. So inherited debt is excused, with a
quarter more for what arrives meanwhile, and the excuse shrinks fourfold with each checkpoint.

**Measured** with `measure --ceph DIR replay --journal-mib 4096`, on a loopback Ceph with three copies, its daemons
just restarted, on an overloaded machine.

| Load on 32 cores | Ready | Memory by then | Debt paid, beside 100,000 changes/s | Throttled | Most memory |
|---|---|---|---|---|---|
| about 70 | 8.8 s | 5.1 GiB | 20.5 s | never | 5.8 GiB |
| about 130 | 16.0 s | 5.1 GiB | 24.5 s | never | 5.9 GiB |
| about 125 | 14.3 s | 5.1 GiB | 21.6 s | never | 5.8 GiB |

The limit of 20 s is met, and the aim of 5 s is not. It has not been run on a quiet machine.
The follower's longest turn was 0.12 ms. Until the debt is paid, a get probes 256 filters and a scan merges 256 runs.
