# 416. A list of the files that run

**Problem.** A rank knew of runs only in memory, and only from its own sessions. So a program could be overwritten just after a takeover or a move, if its runner was slow to follow ([B252](bug-B252-a-program-is-started-while-it-is-written.md)).
And since a successor had to take every older file for a program, `strip` once waited 43 s for a dead client that had never seen its file.

Only the last option was built.

| Option | Against it |
|---|---|
| A run is a hidden shared lock | A client that loses a lock stops, and none leaves a drained rank while it has one. So a long job would hold up every drain. 12,000 starts would be 12,000 rows of one file |
| The writer asks the file's former ranks too | It would wait for a dead rank that the file has long left |
| A file moves only once its runners have come to the new rank | One dead node would hold up a rename or a migration for 45 s |
| The ledger has each session's runs | A record for each node's start, and that start waits for it |
| **The ledger has only the files** | A successor takes a listed file to be run by any absent session |

A file stays listed for 45 s after its last run, so neither a loop of short runs nor a new connection writes anything. Before a listed file moves, its rank names the runners to the new one, and tells them to join that.
The move waits for that rank's record, and for no client.
