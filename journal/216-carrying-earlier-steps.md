# 216. A change carries its client's earlier steps

## The problem
[One order for a client](215-one-order-for-a-client.md) made busy jobs that share a mount, and use different ranks, five times slower. Each change waited for the other rank's journal. That is the usual case on a large node.

## The options
Only the last was built.

| | Why not |
|---|---|
| Give each rank's jobs the mount for a slice of time | Jobs on 16 ranks would get a sixteenth each |
| Wait for the append, and not for the bookmark | It only halves the wait |
| Answer early, and hold the later rank's append until the earlier step is safe | If the client and the first rank die, the second can neither write its record nor take it back |
| **The later change carries the earlier steps, and its rank journals them first** | [Journal 168](168-deposits.md) turned this down, since an eviction then needs other ranks. That price is now paid, but only for ranks that have carried for it |

## The rules
| | |
|---|---|
| One fate | The carrier journals the steps just before the change. A witness gets both, and a replay brings them again |
| The fence | A carrier takes only steps of the latest epoch that it knows their source to have. A successor's `Collect` tells it of a later one, and its answer waits for a new durable record. So no fence is stored |
| Enlisting | It takes none before the source has durably noted it as a carrier. So the first change between two ranks is refused, and waits as before. A source asks only those carriers |
| Replays | One cannot be refused. So a carrier hands in only once that client owes it no replays. If the client has been silent there too for 45 s, it is expelled |
| Who deletes | The carrier asks the source ten times a second, and puts down what that can no longer lose |
| Deposits | They remain, for syncs and for changes that are refused or would carry over 32 KiB. A request is deposited only once all that it carried is safe or deposited |
| Bounds | 16 MiB at a carrier, of which limited credentials may fill half, and 1,024 steps of one session |

`models/src/carrying.rs` came first. It has 44,857 states, and each of nine rules is shown to be needed.

## What it gains
The test of journal 215: milliseconds for each file in three rounds, on RADOS, by debug builds on four cores. The machine's load was 200 to 340, so only the large difference means anything.

| | Waiting | Carrying |
|---|---|---|
| One job | 2.6 to 4.0 | 3.3 to 4.2 |
| Two, on one rank | 4.5 to 4.9 | 5.8 to 6.5 |
| Two, on a rank each | 24 to 39 | 6.8 to 7.2 |
| Eight, on two ranks | 28 to 81 | 15 to 21 |

## What it costs
- A step is copied to each other rank at which its mount makes a change before the step is safe, which takes about 15 ms. The servers' share of that was not measured.
- If a node dies together with a holder and its witness, its directories there stay locked until that rank's carriers have holders too. `status` names the rank.
- A drain waits until its rank carries nothing.

## What went wrong
At first a client withdrew a refused change, and placed it anew. That needs a commit at the refusing rank, so two cases hung in which that rank's journal stalled. 1,200 seeds had not shown it, since they judge no such wait. The change now keeps its number, and is sent again by itself.

Seed 9000615 of `--jobs order` then said that a step had gone ahead of one at risk. By its trace the step had been carried. But the client learnt of the change's success from its own eviction, and did not say so on that path. Nothing was lost.

## Tests
`sim/carrying.rs` has the scripts. The judge excuses a step only at a rank that has carried the one before, and still judges all by their fates. `UncollectedSteps` is noticed by a script and by chance, and `LateCarrying` by a script.

## Review
Somebody who wrote none of it attacked this, [early votes](217-early-votes.md) and [the balancer](218-balancing-only-when-short.md) together, on real processes, for 20 minutes and later for 5 more. Nothing was lost or wrong.

In each of 288 rounds a mount took up to 70 random steps over three ranks, one to three of whose journals stalled. Those holders were then killed with every witness, often with other holders and the mount, and often again during the recovery.
Another mount had to see a prefix of the steps, with all that was synced. 36 rounds had a credential with root squash, and 24 left the eviction to the ranks. In 108, a directory was moved and a snapshot taken during the recovery, and that too had to show a prefix. With `UncollectedSteps` planted, two of eleven rounds failed.
The outside check passed four runs, one of them on RADOS, and so did `rankfs chaos --starved` with three and four ranks.

The changed tests are as strict as the new rule allows. The judge's excuse was too wide ([I540](bug-I540-a-refused-step-counts-as-carried.md)). It still takes the client's word, so only a loss shows a carrier that drops a step.
