# 226. Reads on many cores

**The problem.** One thread answers all of a rank's requests, and tops out at about 140,000 reads a second. Splitting a subtree does not help one hot directory or file.
The goal is 500,000, which leaves that thread 2 µs for each. It needs about 6.

## Options
| | For | Against |
|---|---|---|
| A leaner engine | No new protocol | Its time is cache misses in dozens of places ([227](227-a-leaner-path.md)) |
| A reader for each thread, with its own rows and capabilities, and only messages between | Could later run on a standby | Every row once for each thread. Each change waits for a trip to each reader. Connections [move between threads](58-packing-connections-by-load.md), and their capabilities would have to follow |
| Readers draft, and the engine grants | No shared table | Both hand-offs stay, and a third of the engine's work |
| Readers use the database itself | Cold rows too | Every read of it updates a cache, and each would have to ask for locks and undurable records |
| **A shared board of rows, and the rank's own table of capabilities** | A change pays a probe for each claim. Revokes are as they were | Shared memory, which a simulator does not see by itself |

Only the last was built (`rank/src/coherence/readers/`, whose first lines have its four rules). A reader runs the namespace's own `lookup` and `getattr`, with the board as its `Host`, so permissions are judged by the same code.

## Choices within it
- **A reader works in steps:** draft, grant, confirm. The real driver runs them at once. The simulator holds one up for as long as 30 ms between two, and runs the rank meanwhile. So it does see the race.
- **Its answers renew no lease.** Otherwise each revoke, recall and eviction would have to ask the readers when they last spoke, and a reader would have to know what waits in the rank's lines. The price is two queries a second from each busy session to the rank.
- **A row is posted when it is asked for a second time.** Most of a pipeline's names are asked for once.
- **Absent names** are each asked for only once, so a quiet directory of up to 4,096 names has their fingerprints posted.
- **Counts that have just changed are posted too,** and answered with no capability. At first they were not, and readers answered under 1% of the queries about files that each changed six times a second. Now it is 89%.
- **Only from 20,000 queries a second.** Below that a request has no hand-off anyway.

Readers do not answer limited credentials, which need tokens and have shares, nor listings, snapshots, sealed pages, or a row whose change is not yet durable. The balancer does not count their answers.

## Checks
A debug build compares the board with the database, and each pass with the ledger, ten times a second. That found the one mistake: a transaction that casts shadows holds a lock which does not keep readers out, so its directory was posted and then changed.
`UnconfirmedRead` is noticed by a script and by 3 of 100 seeds of `--jobs readers`. `ReaderWithoutLease` is noticed by a script, and by none of 200 seeds of `--jobs zombies`.
The other workloads gave readers only about five answers a seed, which is why there is one of their own. A thousand of its seeds passed, with 537,000 answers by readers, and 3,946 drafts that a change overtook.

## Figures
A short `saturation` used to measure cache hits. It now reads shelves of 2,048 files that other clients made, and 0.5% are hits.

All these are from an optimised build without link-time optimisation, on the local store, with everything on four cores of a machine whose load was over 100. So only shares mean anything. **No rate was measured, and scaling over cores has not been shown.**

| `saturation --clients 256`, after 7 s of reads, by `perf` | Without readers | With, twice |
|---|---|---|
| Of the holder's time, in the rank | 31.8% | 4.5%, 4.7% |
| In readers | | 28.7%, 30.7% |

Readers then answered 98% of the queries. So the part that cannot be spread is a seventh of what it was, and the sum is about the same.
While the board fills, it gains nothing and costs a little. A first run read 131,000 files about once each, at 53 µs against 43.

## Review
Somebody who had not written this attacked it for 30 minutes, together with [journal 240](240-upkeep-for-a-crowd.md), with both forced on. **The two together lost data:** [A520](bug-A520-a-file-shown-by-a-reader-is-purged.md), which reading found and no random run did.
No stale answer was found. Four outside checks (486,000 calls, 188 faults, 779 moves) had no finding. Two runs of `chaos --starved` broke only the bound on a bystander's wait, on three cores of a machine with a load of 150. The last release broke it there too.
The tests that this had changed only gained coverage.
