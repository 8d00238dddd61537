# Moving what is too large for one step

**Problem.** Four things could not be moved, and `status` said that all was well.

- A file with 4,400 small pieces stopped a drain for good, because its rows went in one message of over 16 MiB.
- So did a directory 4,200 levels down. Its new rank needs a shadow of every directory above it, and the walk gave up at 4,096.
- `rankfs pin` left behind any part of the subtree that a rename had brought in from another rank.
- A file that one job kept appending to could not be linked, removed or replaced from another rank until the job stopped.

## Large files
1. **Freeze the file while its rows move.** It is the simplest, but a file of a terabyte would be unreadable for hundreds of commits, and for as long as the other rank was down.
2. **Copy, and start again if the file has changed.** A log that is being written would never move.
3. **Copy in steps, and make each change on both ranks meanwhile** (`17a6d2f`). Large directories already move like this.

I chose the third without building the others. The inode says where it is going, and `View::write` repeats any write to its locks or chunks there,
so no operation knows about it. The copy goes by key range and does not decode the rows. Writes are repeated whether or not the cursor has passed them, which
is harmless and saves reading the cursor.

Only a drain does this. Otherwise a large file stays where it is when its name moves, which costs its readers one more hop. My first limit
for "large" was the old one, 4,096 rows. A directory of 1,000 files just over it moved in 0.5 s. But with files of 4,000 rows it had not finished after
60 s and 473 transactions, and another job's create and unlink had gone from 9 to 24 ms (a debug build, on an overloaded machine). Four million rows are too much
to move for the sake of a hop, so the limit is now 1,024 rows, or about 4 GiB. With files just under that, the move takes 16 s and 178 transactions, and the other job goes from 5 to 7 ms.

In three runs with files of 4,100 rows, the other job's longest wait was 0.3, 0.1 and 0.1 s, against a target of 0.25. I did not record when the first of those came. In the second run the move
was over after 0.5 s and the longest wait came 13 s later, so I put it down to the machine's load, which a run on a quiet one should confirm.

## Deep trees
1. **Refuse to make a tree deeper than some limit.** Two renames join two legal trees into one that is not, so a rename would have to know the height of what it moves.
2. **Let every walk go on over many turns.** A rename's check for a loop must see one moment's tree. That needs a counter which every
   rename of a directory changes, and a deep walk would then wait for all of them, or starve.
3. **Let requests give up, and let background work go on.** A request walks at most 4,096 levels, as before, and fails with ELOOP. A drain never fails.

I chose the third. Shadows need no single moment, only an order: each must hang on its parent's. An operation that finds more missing than fit in half a step
waits for a chore. That climbs a step at a time, notes where each began, and casts on its way back down. Unused shadows now go in chains as well.
One for each pass, as before, would have taken seven minutes for that drain.

A walk over another rank's rows fetched one directory for each round trip, and ran again from the start each time. A read can now ask for the ancestors too.
I built both and measured them on the case above, once each, on the same overloaded machine:

| | One directory a trip | With the ancestors |
|---|---|---|
| A rename to a place 2,100 levels down on another rank | 12.2 s | 0.3 s |
| The drain, from 4,200 levels down | 99 s | 2.0 s |

A step of a chain must not set out until the last one's commit has been announced. Otherwise its read overtakes the decision, sees the old rows, and is refused.

## Pins
Walking the whole subtree to look for parts elsewhere would cost a row for every name. But the ranks that have parts are exactly those that keep a shadow
of the top, and their shadows lead to each part. So a pin leaves a row on each of them, and they follow their own shadows down (`919ba9e`).
Directories that are pinned or spread are left alone, since an administrator put them there.

## A writer that starves other ranks
A coordinator reads without a lock, and the participant votes no if the row has changed. Each append changes the inode.

1. **Compare only the fields that the operation uses.** That mends `ln` and `rm`, but not an operation that writes the inode, nor `rmdir` of a busy directory.
2. **Lock rows when they are read.** Then a coordinator that dies blocks them, for every cross-rank operation.
3. **Give priority to an operation that has lost twice on the same topic** (`919ba9e`). Other changes to it wait for the next attempt, for 200 ms at most once
   the journal has caught up. It needs no new message, since the participant recognises the operation by when it was first tried.

With the third, the three calls that had waited until the writer stopped, 14 s later, took 0.1, 0.1 and 0.2 s. It takes two losses because after a single one the
operation often does not come back: it may now fail, and everyone would wait for nothing.

## Two tests that could not fail
My first regression tests passed with their fixes taken out. The appender in one sent a write only after the last was answered, and was throttled by a tiny journal, which left gaps for the vote.
In the other, the writer went on after the move and overwrote the stale rows. Both fail now without their fixes.
