# Two small models, checked exhaustively

**Problem.** The simulator samples schedules. The arguments for fencing and for cross-rank commit each rest
on a dozen rules, several of them shortcuts (skip the lease wait, forget a decision) whose failures need
three holders or a ten-step schedule. We wanted every schedule at a small size, and a sign that each rule
is needed.

**Choice.** stateright, in `crates/models`, so the models run with the other tests and need no
second toolchain. Checking the shipped machines themselves was ruled out on paper: their state holds jobs in
flight and caches, which can be neither cloned nor compared. The price is that a model can drift from the
code, and only reading both shows that it has not.

| Model | Size | States | Flawed variants, all caught |
|---|---|---|---|
| Fencing and leases | 3 holders, 3 appends, rolling, trimming, 1 session | 706,459 | 11 |
| Commit | 2 participants, every rank taken over | 4,639 | 1 |
| Commit, retried by the coordinator's successor | 1 participant, both ranks taken over | 6,033 | 11 |

**Time without a clock.** A lease and the wait for it are equally long once drift is allowed for, so the
model keeps only the order in which timers started, and lets the oldest run out at any step. That is enough
to tell a lease counted from the sending of an append from one counted from its acknowledgement.

**Size.** The first fencing model had 2,433,034 states. Two observations cut it to under a third:
a successor may as well stop waiting at the first moment that it is allowed to, and nothing reads what the
last holder writes.

## What they showed
Neither found a fault in the protocols as designed. They did show that four rules that look like caution
are needed, each with a short counter-example:
- A holder may journal a handover only after it has outwaited *its own* predecessor. Otherwise the third
  holder skips a wait that the first one's lease still needs.
- The wait runs from the last seal, not the first: the old holder can renew between the two.
- A participant that is told to commit a transaction that it has never heard of must write a record before it
  says "finished". It may be deposed, and its successor may have prepared the transaction.
- A coordinator must not presume abort for a later epoch's transaction.

**A wrong guess:** that leaving the manifest unsealed would lose a safe change, and be caught as such. It was
not caught at all. The old holder's checkpoint points the manifest at a segment that its successor has
deleted, so no successor ever finishes replay, and a check on those that do sees nothing. "The manifest
names a segment that exists" is now an invariant of its own.

**Left out:** locks and readers during a transaction, early replies and their replay, capabilities, and
retiring ranks. The commit model takes for granted that a live holder repeats its messages to a live peer.
The simulator covers these.
