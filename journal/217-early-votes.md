# 217. Early votes, and why a popular file's link still takes two commits

## The problem
A change across ranks waited for the participant's vote to be durable, and then for the coordinator's decision. If the file had had three links, it also waited for the participant's commit ([journal 42](42-counts-across-ranks.md)). Each of those is an append and a bookmark.

## The options
| | Commits in a row: a popular file's link, and the rest | |
|---|---|---|
| As it was | 3, 2 | |
| The file's rank decides | 2, 2 | On paper. A result would be decided away from its session, and renames gain nothing |
| Both journal at once, and it has committed if both records are durable | 2, 1 | On paper. The coordinator's record must be undoable, with the result that is in it |
| **The vote leaves once a witness has it, and the coordinator keeps the share** | **2, 1** | Built |
| The same, and the participant's word that it has applied the commit leaves so too | 1, 1 | Built, in the commit "Let a participant vote once its witness has the share", and taken out again |

The last passed its model and 2,600 seeds. But if the file's holder and its witness die, the successor cannot know whether a link has been answered, so readers of the count must wait for the coordinator.
That breaks the promise that a popular file's readers never wait for a dead coordinator. Any protocol of one commit in which the coordinator decides has that flaw: the reply then leaves while nothing durable at the file's rank says whether the link happened.

## The rules
A participant treats a coordinator as it does a client (`rank/src/txn/early.rs`).
- A vote is early only under a durable **intent** of that coordinator's for each directory that the share touches. The first share earns it, and it goes after two idle seconds.
- The share must not race with an undurable change, must have under 8 KiB, and may only count, change files' names and bring files. A rank with no witness never votes early.
- Committed links of one file do not race with each other, and nor do unlinks. A mix does, lest replays in another order take the count below zero.
- The coordinator journals the share with its decision. Early votes are numbered, so a successor can tell which it lacks.
- A successor that abandons the tail asks those coordinators for replays. Each first aborts what rests on an old early vote, and answers only once it has followed the map.
- Until then the intents are locks. Those for popular files' links keep out only changes. Those for other links keep out readers of counts too, and those for renames readers of names.
- Nothing in such a directory is leased meanwhile, since a share comes back with no revoke. At first that was missing, and a script showed an old link count.

So if a holder, its witness and a coordinator are all lost, whole directories wait for that coordinator where only names did.

The record that forgets a decision now lingers, since the next decision had to wait for its append.

## What it gains
`rankfs bench mdtest --store rados --ranks 2 --only cross-rank --clients N --seconds 3`, three times each in turn, on a quiet machine of 32 cores. Optimised builds without LTO, with much other work between them. Operations a second:

| | `44879182` | `cbf54362` |
|---|---|---|
| 2 clients: links | 97, 98, 97 | 141, 110, 138 |
| unlinks | 90, 98, 93 | 147, 115, 134 |
| renames | 90, 100, 112 | 148, 120, 129 |
| 1,024 clients: links | 14,426, 12,891, 13,258 | 14,882, 13,580, 13,826 |
| unlinks | 13,142, 11,517, 11,577 | 12,238, 13,357, 12,646 |
| renames | 10,164, 8,733, 9,337 | 9,712, 10,268, 9,522 |

So a link takes 14 to 18 ms where it took 20, and the goal of a third is missed. With enough clients both builds make over 10,000, and the difference is within the noise.
Renames should have gained more. This test moves one file to and fro, so each probably waits for the one before to be durable at the file's new rank. That was not traced, and the one-commit design was not timed.

## Tests
`models/src/early_votes.rs` came first, with ten flaws that it catches. `sim/early_votes.rs` has the scripts, which notice `ForgottenShares` and `UnguardedShares`. Nothing that was stored has changed its layout: the ledger has three more fields at its end.

## Review
[Journal 216](216-carrying-earlier-steps.md#review) has the attack, in which about half of the rounds linked and renamed past a stalled participant. All that had been answered was there afterwards, and `rankfs check` found nothing.
`cases/failures/lost_shares.py` keeps two such cases. Both fail with `ForgottenShares` planted.
