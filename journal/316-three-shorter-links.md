# 316. Three ways to shorten a lone link between ranks, and what each gives up

## The problem
A lone link between two ranks should take a third of its time at `44879182`, where it was six writes to the store in a row. [Early votes](217-early-votes.md) left four for a file that has had three links:
the coordinator's append and bookmark, and then those of the file's rank. A third is two writes, which is one commit, with nothing left over for the messages.

## The attempts
All three are on the branch `trial-lone-link`, chosen by `RANKFS_TRIAL_LINK`. None has a model, and none was run under faults.

| | Writes in a row | What it gives up |
|---|---|---|
| `append`: the file's rank says that it has applied the commit when its append is back, before its bookmark | 3 | If the store then falls back to the copy that the bookmark allows, a successor shows the old count after the reply, until it hears the coordinator |
| `overlap`: also, the coordinator tells the commit before its own bookmark, and replies after it | 2 | After such a fall back at the coordinator, a link is counted that has no name. After an unlink, a name is not counted, and its file could be purged |
| `witness`: the file's rank says so when its witness has the record | 2 | If that holder and its witness die, a popular file's readers must wait for the coordinator, though it may be dead. The trial leaves that wait out |

`rankfs bench mdtest --store rados --ranks 2 --only cross-rank --clients 2 --seconds 2`, three times each in turn, on 8 cores of their own with Ceph's files in memory. The machine's other cores had a load of 90 to 140, and the runs are noisy.
`44879182` has LTO, and the others do not.

| | Median link, ms | Median unlink, ms | Links' mean, as a share of the first row's |
|---|---|---|---|
| `44879182` | 14.7, 10.3, 11.1 | 14.0, 11.1, 10.3 | |
| As it is | 10.3, 5.9, 8.8 | 10.4, 5.6, 8.6 | 0.69 |
| `append` | 6.8, 7.4, 5.5 | 7.7, 7.3, 6.2 | 0.55 |
| `overlap` | 5.7, 3.6, 5.4 | 6.7, 3.7, 5.5 | 0.41 |
| `witness` | 4.2, 4.7, 6.4 | 5.0, 5.8, 6.2 | 0.42 |

The time follows the number of writes. So **even one commit misses a third.** Only a link that waits for no write could reach it, and that needs a client's replay to run across ranks.

With 1,024 clients, today's code makes 15,338, 15,204 and 16,845 links a second, and `44879182` made 17,379, 14,888 and 16,188. The aim of 10,000 is met by both.
Unlinks are 10,718 to 12,059, against 10,808 to 12,606. Renames are **slower:** 6,154 to 8,475, against 8,538 to 9,482. How much of that is LTO, and how much the share that a coordinator now journals too, was not measured.

## The choice
None was taken. The first two spend the guard against a store that has gone back in time, and the third spends a reference file's availability when a rack is lost. Those are worth more than 3 ms of a link.

Letting the file's rank decide, on the coordinator's early vote, would be one commit and keep both. But the session's result would then have to come back from another rank after a lost tail, in order with that session's other replays.
That is a new protocol for a gain that the last two rows bound at 40%, and it was not built.
