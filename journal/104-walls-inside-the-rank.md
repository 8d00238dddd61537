# 104. Walls inside the rank

**Problem.** `Rank` had 32 fields, nearly all open to the whole crate, and its methods were spread over 37 files. Any of them could touch anything, and most parts imported each
other in a circle. Intents, witnesses, small files and new leases were all about to change it at once.

## What we did
- **A crate for the namespace.** The view used to hold references to the rank's locks, capabilities, ledger and quarantine. It now has one trait, `Host`, with about a dozen methods.
- **Parts with their own state.** `Coherence`, `Transactions`, `Sessions`, `Takeover` and `Background` have private fields. What they all need is in a `Context`, which has no rules.
- **`Rank` only routes,** in eight files. A test (`rank/tests/layers.rs`) fails if a module uses one that its crate's table does not list above it.

| Circle | How it was broken |
|---|---|
| The ledger held types of sessions, coherence and transactions | Whatever is journaled is defined in the ledger |
| Sessions held each cache's lease and revokes, which coherence changed | Coherence has a table of its own, by session |
| A retry asked transactions whether its result was withheld, and they sent it through sessions | Withheld results wait in the outbox, with all else that must not be said yet |
| Retrying a task could split a drain's step, and had to tell the drain | Tasks of one look share a counted token, and the drain sees when all have dropped it |
| A plan held the ledger's edits, and evicted sessions' records | They travel beside it, in a proposal |

## Options that we did not take
- **Parts that return lists of effects,** as etcd's raft does. Every part would have needed its own list, and the order between lists decides the order of messages. Passing the
  `Context` kept that order, and so let us compare traces. The price is that a part can reach the database and the outbox directly.
- **A view that is generic over its host.** It would save a dynamic call for each row, and put a type parameter on every operation.

## The check
100 seeds of each of the simulator's ten kinds of job gave the same trace before (`1ef1efd`) and after, but for the printed shape of two structs. That was before the
change was rebased onto other work, as `db63674`.

It is no slower, as far as five runs of each in turn can tell. They compare that commit with its parent, on a virtual machine of 8 cores with the local store in memory, in thousands of operations a second:

| | Before | After |
|---|---|---|
| `saturation --clients 200 --seconds 4` | 67, 67, **74**, 76, 79 | 70, 72, **75**, 82, 89 |
| `mdtest --only private --seconds 2` | 70, 70, **75**, 80, 81 | 64, 65, **75**, 81, 82 |
| `pipeline --seconds 4` | 108, 108, **109**, 115, 116 | 104, 107, **107**, 118, 128 |

Topic became resource, note edit, veil name lock, lobby backlog, patrol row scan, chore background task, lanes the ready queue, inherited absent, and bars invalidations.
Older entries use the old words. [113](113-crates-and-the-first-build.md) has the other crates.
