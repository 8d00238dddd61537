# The check of the final code

The documents were read afresh for promises, and only then set against the old list. [docs/promises.md](../docs/promises.md) is the result. It keeps the
old numbers. Two promises had grown since [61](61-the-last-check.md), and their checks had not.

## A link count is now an exact read
[64](64-names-wait-for-the-count.md) says that a file's names and its count change at one instant. Chaos still let a count miss any unanswered change, and one that was never
answered excused it until the audit.

| | |
|---|---|
| End the excuse when a name has been seen, as the simulator does | Not built. The search would have to remember which changes a count may still miss |
| **No excuse at all** | If there is one instant, the count is a read like any other. It takes code away, and is stricter than the simulator, whose judge lets a count go back while a change is unanswered |

## Lengths, beside whatever else the mount does
Chaos read eight bytes of files that never changed their size, one at a time, so it could not meet the bug of [67](67-the-size-that-the-kernel-keeps.md). Now the library's
clients resize four files. Each mount reads them after an `open`, or after locking an older descriptor, while its other threads write, link, unlink and lock them.

A length is a register, so the judge needed nothing new. The files stay within one page, where a read is one step. The mounts rewrite only the first byte, so
that their writes need no record. With the seeker taken out, a run of 10 s with no fault failed. The files change size only by truncation; appends are left to `mount/contents.rs`.

## What it found at `0c953bb`
**Seed 2011: a mount read a file to its old length.** The file had been safe at 1,482 bytes for 32 ms when the reader opened or locked it, and it got 1,083, the length before.
No change overlapped the read, and the seeker logged no failure. Of 39 runs on machines of their own, only this one showed it.

**Seed 2020: a holder lost its rank 29 s after its pause had ended.** It was paused for 3.5 s, and the store for 30 s from just after that began. The monitors
replaced it as silent when the store came back. The judge excuses a deposal for 10 s after a fault.

That check was then cut short. Its fuzzers, its simulator run and its last planted breaches have no result.

## The whole check again, at `3b55c22`
`434f870` changed the system for both failures ([67](67-the-size-that-the-kernel-keeps.md), [08](08-telling-dead-from-slow.md)), and no check. Then 20 new seeds, the runs on separate machines, the planted
breaches and the fuzzers all passed: [`chaos-runs-before-the-mends.md`](chaos-runs-before-the-mends.md) has the figures. Directories were now also pinned back and forth on the separate machines. The documents had gained no promise but one of speed.

**These runs say little about the two fixes.** Each failure had come once in 39 runs, so 27 clean ones with every fault would be an even bet without any fix. The evidence for
the first is the run with delays in 67, which is not in the suite: its test covers only the bookkeeping. The second has a test that stages the stall.

Reading the fixes left these doubts, none of them seen in a run:
- The leader skips its look at the store when an administrator's request falls in the same round. Nor does a read show that a write will be answered.
- A seek forgets the answers given before its look-up, trusting that look-up to void them. If the kernel drops the look-up's own answer, one of them might survive.
- A mount that only reads now starts a process at each `open` of a file that is growing elsewhere. That was not timed.

### The simulator found a needless wait
**Seed 21,096,196, one in 110,000: a `stat` had no answer in 30 s, with every rank active.** A file had moved to another rank and left a stub. The client that had made it was
cut off by an administrator, and closed; the holder was killed before it had evicted it. So the successor had an absent session, with no write grant.

A rank that does not find an inode waits for any absent session whose range has that number, since its making may yet be replayed. `respect_inherited` took a stub for such a
missing inode, and so would have waited for the eviction. Nothing was lost and no answer was wrong, but an absent client should block only its grants. Neither of the two fixes touched that code.

In a scratch copy that does not wait at a stub, the same call was sent on at once and the seed passed. That confirms the cause; it is not in `3b55c22`.

## And again, at `2f754e5`
That commit waits at no stub, and closes the first two doubts above, except that a read still does not prove a write. It changes no check. The whole check ran again with new seeds, and
neither the needless wait nor the two failures of `0c953bb` came back. It found two other bugs, both in code that the commit did not touch.

### A call that waits outlives its file's stub
**Seed 2201: two `link`s by library clients waited 60 and 73 s, and were then told that their files were gone.** Each file had a name throughout, and the audit found both.
A directory had migrated 18 s into the run.

A file that changes rank leaves a stub, which is purged some seconds later unless a census finds the file open. A call that is still waiting does not count as having it open. So it
arrives with a handle that leads nowhere, and gets ESTALE. The library's `link` and `setattr` by path pass that on. In a mount, the kernel should walk the path again.

The record does not say which rank a handle named, so the cause was staged in the simulator: hold up a `link`, and meanwhile rename its file to a third rank.

| | Held up for 1 s | For 20 s |
|---|---|---|
| `2f754e5` | Linked | **ESTALE** |
| A scratch copy whose census also lists the files of unanswered changes | Linked | Linked |

**No number of simulator seeds could have found this.** Its judge [excuses](14-the-simulator.md) a stale handle 3.8 s after a move, and does not ask whether the call was sent before that.
The excuse describes the code, and no promise allows it. The scratch copy only confirms the cause: it does nothing for reads, or for the time between finding a handle and sending it.

### An import is answered too soon
**Seed 22,074,646: after an import had been reported done, two `stat`s of its parent did not count it.** The tree was on rank 1 and its parent on rank 0, and the
decision to commit was slow to arrive there. The `stat`s came 2 ms after the report, and rank 0 had applied the change 35 ms later.

An ordinary reply is withheld until every participant has applied the change. An importer polls instead, and `import::fate` says `Attached` once the coordinator has committed. The name itself
stays locked meanwhile, so by our reading only the parent's counts and times can be behind. No fix was tried to confirm this.

### What reading the commit left in doubt
Neither was seen in a run, and both have tests now ([08](08-telling-dead-from-slow.md), [67](67-the-size-that-the-kernel-keeps.md)).
- The monitor's change has no test of its own. While a deposal waits for the store, administrators' requests now wait too, and give up after 3 s.
- The seeker's test covers `Size`, but not the place where a seek begins, which is what changed. Moving it back would not fail that test.

## Part of it once more, at `18e9206`
That commit lists the files of waiting links in a census, resolves a `link`'s path again on ESTALE, and has an importer wait for the name's lock. It changes no check. The run with only pauses of the store was left out.
The simulator's 110,000 seeds passed, and two of the 26 runs on one machine failed, as did one of the 18 tests of planted breaches. The nine fuzzers and the local store's eight power losses passed.
So did both runs on twelve machines.

### Readers are let in before an eviction is durable
**Seed 2305: readers saw a name that had been removed 51 s before, and two old owners.** The client that made those changes had early replies, and was then paused, and its rank's holder changed.
Others waited at its directory, as they should. At last a holder evicted it and answered them. But an OSD was down, and 52 ms later that holder was replaced. The successor still had the
session, so the eviction cannot have been durable. The client came back, replayed its changes and was told that they were safe.

`end_session` lifts an absent session's grants at once, and hides only the session's own row until the record is durable. An answer that the eviction sets free does not wait for that record, and it
must. This is read from the logs and the code, and was not staged. The simulator has not met it.

`6f340b5` hides *every* topic until such an eviction is durable, since what the absent client may have touched includes files that no grant names. That holds a rank's reads for one commit, once
for each eviction. A script in `sim/absent_clients.rs` fails without it. Five earlier versions of that script passed with the bug in: at least the last ones because the reader also needed a block from the store, which was stalled.

### A mount's link still loses its file
**Seed 2316: a mount's `link` of an `O_PATH` descriptor waited 39 s, and was told that the file was gone.** Meanwhile the file had been renamed, and a rank drained. It still had a name.

This looks like the expired stub of seed 2201. The census lists a link only once the client has it, and this one may have waited in the kernel, where walking the path again finds the same
inode. That is a guess. Nor does the fix cover other calls that wait with a handle, such as `setattr`, and the simulator still excuses them all.

### A planted breach got the wrong verdict
**`a_zombies_commit_is_noticed` failed, and was not run again.** With `NoFence` planted, the clients were left waiting for ever and no audit could be made, so the run was condemned as `Takeover` and `Checked`.
An earlier run of that breach had those verdicts too, but also `Linearizable`, which the test demands. None of this run's 41,171 calls was found out of order.

Perhaps the missing fence stopped the ranks before a client could see a lost change. That is a guess, since the test deletes its history and logs. It shows no bug in a build that has the fence, but
this test does not reliably show that the check of promise 8 works. [Journal 66](66-aiming-the-load.md#a-zombies-commit) has since confirmed that guess, and replaced the breach.

Each of the last five checks found something that the one before had not, so another would probably find more.
