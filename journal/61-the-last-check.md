# The last check from outside

The documents, the C header and the newer journal entries were read afresh for promises, and then set against what
`rankfs chaos` checks and against the old list. [docs/promises.md](../docs/promises.md) is the result.

## Two promises had no check under faults on real processes
**Link counts** ([42](42-counts-across-ranks.md)) were read only by the final audit, when nothing is in flight. Now each client also reads
them throughout, in a job of its own, so that the other calls are drawn as before.

| How to judge a count | |
|---|---|
| Only when no change to the cell is under way | Not built. The busiest cells are never at rest, and it could not see an aborted change |
| Exactly as the simulator does, by which changes it misses | Not built. The search would have to remember those, and it has been too wide before |
| **As a read, within bounds** | It may be low by the links that overlap it, and high by the unlinks and replacing renames. A refused change widens nothing |

A new planted breach, `EagerReply`, answers before the participants have applied the commit. Its first run, 40 s of partitions, was caught
three times, each by a count that began within a few milliseconds of the reply.

**File locks** were taken only through the library. Mounts now contend for the same ones.

## Does the load reach the new code?
`RANKFS_DIE_AT` answers that for any marked branch. In short runs, clients did give up a directory's names ([60](60-what-deleting-costs.md)), and much-linked
files did follow their directories ([43](43-moving-out-of-an-overload.md)). One run of 30 s each did **not** reach a retry that waits for a participant, or a reader that waits at a
participant's successor. For those two, only the simulator is known to be a check.
