# Checking a history without knowing the server

**Problem.** The simulator's checks can see inside the ranks, and were written by those who know them. A check from
outside has only calls and replies, and three things make that hard: linearizability is NP-complete, an early reply
may be taken back, and a mount does not say which replies were early.

## Choices
- **Cells of four names.** One model of the whole namespace would put every client's calls into one search. No call
  touches two cells, so each is searched alone, and with a name on each rank a cell still has cross-rank renames,
  exchanges and links. The price is that moves of directories with something in them are left to the simulator.
- **Inode numbers as values.** Every create makes a value that was never seen before, at no cost, and a create that
  runs twice shows as a number that no reply gave.
- **One pass that keeps every possibility,** rather than a depth-first search. It stops at the first reply that nothing
  explains, and knows the last moment at which one state was certain. That is the smallest offending part, with no
  shrinking loop: the report of the page-cache bug in [25](25-what-chaos-found.md) had one line after the state.
- **Safety never looks at the faults.** Only losses, errors, stalls and takeovers need an excuse. So the same check
  works on a cluster whose faults come from elsewhere.
- **A sandbox of namespaces** (network, mounts, process ids), rather than a list of things to undo. `kill -9` on the
  command leaves no process, mount or link behind, and the firewall that it rewrites is its own.

## What went wrong in the checker
1. **It gave up on 2 of the first 20 seeds.** A mount's `fsync` had waited on a failed rank while the mount went on
   getting early replies from another, and then the mount was killed: 1,499 and 2,217 changes, each of which might or
   might not have happened. The search tried subsets. But a session's early replies are journaled in order, so only a
   suffix can be lost. Requiring that is stricter, and it cut the check of one history from 80 s without a verdict to
   under 6 s. Registers are now also checked one file at a time, which changes no verdict.
2. **The first version of that rule raised a false alarm.** The search drops a possibility when another reaches the same
   state with an optional change still unspent. For a rename between two names of one inode, which changes nothing, it
   thereby kept only "lost", and then forbade all that followed. Changes in a chain no longer count as spare.
3. **Failed calls are expensive.** Each may take effect at any later time, and 52 of them in one run, nearly all in two
   cells, were too many. The search has a budget, and fails the run when it is spent.
