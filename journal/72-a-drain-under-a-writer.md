# One more check, and a drain under a writer

The whole check from outside ran again at `5f54c3b`, with new seeds. [`chaos-runs-before-the-mends.md`](chaos-runs-before-the-mends.md) has the figures. The bugs of [68](68-the-check-of-the-final-code.md) and
[71](71-the-link-count-that-the-kernel-keeps.md) did not come back, and the simulator's 140,000 seeds passed. One chaos run failed, and so did one test of a planted breach. Neither was run again.

## A drain loses writes
**Seed 3001: two clients' writes failed with EIO in the same millisecond, and so did an `fsync`.** Each write needed a block, and had waited over 3 s, while an OSD was being wiped. Meanwhile a rank had
been added, given directories and told to drain. The verdicts were `NoErrors`, `LiveClients` and `EarlyReplies`. The last follows from the failed `fsync`, which left an earlier write in doubt.
I first took them for a needless eviction, but the run's only eviction came much later.

A block's id is reserved through a session, and must be committed through the same one. A client left a draining rank once that session was idle and held no file lock. `try_to_leave` knew nothing of blocks that
were uploading, or uploaded and not yet committed. Their whole batch then failed.

The record does not say which rank had reserved those blocks, so this was staged, and **it needs no fault.** On the local store, a program writes 1 MiB every 0.1 s to one file through a mount, for 16 s:

| | `write` | `close` | The file |
|---|---|---|---|
| No drain, 2 runs | Succeeds | Succeeds | 157 MiB, whole |
| `rankfs rank drain` of its rank, 3 runs | Succeeds | **EIO** | 157 MiB long, but **49 or 50 MiB are not what was written** |

That is one commit's worth: the 5 s for which an open file gathers writes. A scratch build with more logging showed the client leave, and the open batch refuse an id of the heir's session 68 ms later.
A first attempt wrote 9 MiB and then stood still. It lost nothing in three runs, presumably because its commit came before the rank asked anyone to leave.

**`66b6b25` mends it.** A client stays until its open batches are committed, and new ones reserve at the heir, or a steady writer would hold the drain up for ever. It brings a test in `library/subtrees.rs`, and changes no check.
The same program then kept all its bytes in 3 runs of 3, and the rank retired each time. 28 new chaos runs and 30,000 seeds passed too, but chaos had met the bug only once, so those show mainly that the fix broke nothing.

### Why nothing had found it
- Chaos closes each file straight after one small write, so a batch is open for milliseconds. It took a stalled data pool at just that point of a drain, and failed once in 34 drains.
- The simulator does write blocks during drains. But its judge accepts `SessionEnded` for any change, without asking why the session ended. As in [69](69-a-handle-that-cannot-expire.md), the excuse
  quotes the code and not a promise, and [70](70-long-outages.md) missed it. [73](73-what-a-session-takes-with-it.md) narrows it: a worker that has rested is still excused, and the client's code for files is not simulated.
- No test of a mount drains a rank.

## A planted breach went unnoticed
**`a_glimpse_is_noticed` failed: with `NoHiding` planted, a run of 187,157 calls and 24 takeovers was judged clean.** The breach shows only if a holder loses a change that another client has just read, and the
replay or retry then leaves no order that explains that read. Three earlier runs had only 2, 5 and 4 findings, so a run with none is to be expected now and then. That it was chance is a guess: the rate was not measured.

It shows no bug in a build that has the safeguard. It does show that a clean run says little about promise 4, whose real check is a script in the simulator's `exactly_once.rs`. The load needs aiming, as in [66](66-aiming-the-load.md).

## The promises
They were listed afresh from the documents, and then set against [the old list](../docs/promises.md), which keeps its numbers. Three are new: a handle lasts as long as its file, time without the store or the monitors is not
a client's silence, and a mount has a removal repeated so that it can still `link`. Two older sentences of the architecture were not on it, and I found no test of either.

Each of the last six checks found something that the one before had not.

## The whole check again, at `9bea9ff`
With both fixes of [73](73-what-a-session-takes-with-it.md) and new seeds, all 36 runs on real processes kept every promise, through 35 drains. Every planted breach was noticed. Six of the simulator's 140,000 seeds failed, in two ways.

### A server that nobody spoke to
**Seed 85,118,659 of `--jobs outages`: a healthy server lost rank 0.** This is a real breach of promise 19, which `84ce405` [later mended](#the-last-check-at-84ce405).

| At, s | |
|---|---|
| 0.23 | An administrator fails rank 0, and the leader stores a map that gives it to `s3`. The store's answer is lost, so nobody is told |
| 3.74 | All the monitors restart while the map's object is stalled. With no map they send no orders, so `s3` reports that it hears no monitor, and they count it deaf |
| 5.089 | The leader reads the map, and sends its first orders |
| 5.091 | It has deposed `s3` as deaf. The beacon in which `s3` takes up the rank is on its way |

A scratch build that logs each verdict confirmed the cause. `Watch` times a server's deafness even while the monitor has sent it nothing; starting that time with the first orders should mend it, but was not tried then.
By reading, only a holder that is not yet at work can be deposed as deaf, so the cost is one takeover of a rank that was already down. Fencing keeps it safe.

### An eviction that nobody tells of
**Five seeds broke the judge's new rule, that only an eviction may end a session with blocks to commit.** In each the client was away for about 55 s. The draining rank evicted it, rightly, and then retired.
The client came back to a map without that rank, and ended the session as retired. The judge knew only of evictions that a client had been told of, so it was wrong; [36](36-tests-that-were-changed.md#after-9bea9ff) reviews its correction.

The write fails, as an evicted client's must. But the client neither logs nor counts that eviction, so its user may see EIO with no reason given.

### The promises again
The numbered ones stand. The list now has these two gaps, and some lesser promises that it had missed: a short journal, a file that was locked on a retired rank, signals, and `check` on a serving cluster.
I found no test of the errors of a revoked mount, or of the bound on remembered evictions.

## The last check, at `84ce405`
A monitor now times no server's deafness until it has given its first orders. Someone who wrote none of the system read that change, and found nothing wrong: a monitor without a map can depose nobody,
and a server that really is deaf is still found so 500 ms after those orders. Seed 85,118,659 is now in the suite. It is the fix's only test, and a seed stops meeting its bug when other changes shift its schedule.

The [whole check](chaos-runs-before-the-mends.md) was then repeated with new seeds, and nothing failed: 44 runs on real processes, through 39 drains; 140,000 simulator seeds; the planted breaches; and the fuzzers.
The bug had shown in one seed of 140,000, so a clean run says mainly that the fix broke nothing. A stray `du` walked the mounts of the local store's eight runs; they passed, and so did eight more that were left alone.
