# A snapshot is a checkpoint, taken in a pause

**Problem.** A user's `rm -r` was final after 16 s. A snapshot of the whole file system must have every change that was answered before it and no half of a rename between ranks,
delay calls by 250 ms at most whatever the number of files, and give its space back. Each choice below was made on paper, and only the last option of each list was built.
[146](146-what-snapshots-cost.md) has the measurements.

## Where the cut is made
1. *No pause, as Chandy and Lamport would.* A rank cuts when it first hears of the snapshot, from rank 0 or on any peer's message. That keeps transactions whole, but clients are channels too.
   A job that writes its result on one rank and then `done` on another could be in the snapshot with `done` alone.
2. *The design's: pause, cut at what each rank has applied, and resolve what is in doubt as a takeover would.* Then each rank's snapshot has prepared transactions whose outcome is in another's.
   Every reader, and the backup, would have to lay those over the tables.
3. **Pause, and let open transactions end first.** A paused rank begins none and votes no, and cuts once it has none undecided and none prepared. That adds two or three appends to the pause. In return a snapshot is only tables.

It is enough that each rank looks at its own transactions. Take one that its coordinator decided before its cut. It began before the coordinator's pause, and no rank goes on until all have cut, so each
participant prepared it before its own pause and finished it before its own cut. The other way round, a participant that has applied one was told by a coordinator that could not have cut with it undecided.

**Early replies needed one rule, and witnesses none.** The cut is of what the holder has applied, and the checkpoint waits for that to be durable. An adopted tail is applied like anything else.
Only after an abandoned one can an answered change be missing, so a rank refuses while any session owes replays.

## What a rank keeps
1. *The design's: a manifest and a position in the journal.* Opening one replays up to 32 MiB, and keeps that in memory for each snapshot that is being read.
2. *A private layer of the recent rows.* It writes them twice, and needs packs of its own.
3. **An ordinary checkpoint,** whose list of tables stays in the manifest. A checkpoint can begin only when none is being written, so there is a round before the pause in which ranks let theirs end.
   That round also finds a rank that is down or busy, before anybody has been paused.

## Blocks
The design said to hold the purge. Purging deletes rows, which a snapshot has its own copy of, so only the deletion of blocks need wait.
1. *Hold all that is freed after the oldest snapshot.* With a schedule there always is one, so a day's scratch files would be kept for a day, and removing any other snapshot would free nothing.
2. *Look each block up in each snapshot.* The collector does not know a block's file, which may have been on another rank.
3. **Ids are birth times,** as in ZFS. The catalog has each rank's next id at the cut, and a freed block's row has the record that freed it. Ids are reserved a little before they are used, so up to 4,096 for each session are held needlessly.

Packs are held in the same way, by the number of the job that wrote them.

**A rank that is added later** has no part in the snapshot, but can be given its files and free their blocks. It could wait to hear from rank 0 before it deletes anything, but then a cluster with no snapshot would wait too.
So each `Prepare` carries the version of the catalog, and a rank that has seen a newer one than its own deletes nothing. With that taken out, a script loses a block.

## Who serves it
A read-only server for each snapshot would need addresses, failover and credentials of its own. The holder already has those, and an operation is a function over a `Host`, so a snapshot is a second `Host`
with no locks. It calls everything cacheable and records nothing. Open tokens are signed under a key for that snapshot: otherwise a file that was once in a credential's path would be writable for good.

## How it is checked
All that a client reads of a snapshot joins the history as one step, which must fit at one instant between the request and its answer, with exact link counts. That one rule covers lost changes, halves of renames and `done` without its result.
With the pause taken out, seeds and a script both fail.

## Left as it is
- **A rank cannot retire while there are snapshots.** Its heir would have to serve a second rank's tables, and delete them.
- The manifest lists the tables of each snapshot in full, which is why there can be only 64. An object for each would lift that.
- Each removal makes the collector read all its held rows again, and so does a takeover.
- The kernel caches no names of a snapshot's mount, though it could as in a sealed tree.
