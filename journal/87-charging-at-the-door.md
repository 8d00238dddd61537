# Checking and charging at the door

**Problem.** A rank bounded what a client could have open by counting messages, and each operation checked its own fields when it got to them. Tests from outside showed what that missed.
Sixteen replays of 16 MB each took gigabytes once decoded. Changes that named a rank which did not exist stayed parked after their session had gone. A name of 16 MB was sent to a peer before its length was checked, and
broke the link. Two lists of a million topics, chosen to share one bucket, hung a server for good. And the client itself sent a 17 MiB attribute for ever, since no connection would carry it.

**One check.** `proto/src/validate.rs` bounds every field that has a length, and returns how much memory the message holds. The client calls it before it sends, so its caller gets the error. The rank calls it first of all, and hangs up. It takes 7 ns
for a create. Its limits are those that Linux applies before a file system sees a call, so a name may have 4,095 bytes here. With 255, a long name in a directory that cannot be searched would give the wrong one of two errors.

**Counting.** A request carries a charge that is given back when it is dropped. I did not want a `release` call on each of the paths by which a task ends, since forgetting one was the defect. Results, grants and capabilities
are instead counted as they come, and measured afresh twice a second in a pass over the sessions. An early change stays charged until it is safe. Otherwise an honest session could collect more early replies than a successor would let it replay.

**How the sender waits.** Four ways were considered, and only the last was built.
1. *The client keeps a window in bytes.* That bounds a session, but no client knows what the others of its credential have spent.
2. *Stop reading the connection.* Renewals and answers to revokes travel on it too, so the client would lose its lease, and hold up everyone whose change waits for it.
3. *Hang up.* The client would come back and send everything again, the small requests behind the large.
4. *Say `Busy` for that one request.* The client sends it again after a pause that doubles, and its other requests go on.

Thousands of nodes may share a credential, and all may be waiting for one dead peer. So each session prepays 16 KiB, and can always have a few requests open. Capabilities stop first, at three quarters of the limit, since a cache
is only a convenience. The limit is 512 MiB for a credential with a path and 4 GiB for another, because the `storm` benchmark brings back 30 million capabilities on one.

**Capabilities.** Only a session that the holder has inherited is now believed about what it caches; for any other the holder knows. Topics are scrambled with a secret before they are filed, a bucket has a largest size,
and a bulk release no longer searches the buckets at all. The worst that a capability left there can cause is a needless revoke.

**Time is a resource too.** Sessions took turns task by task, so a credential with a thousand sessions had a thousand turns. Each limited credential now gets an equal share of the *work* (`tasks/tenants.rs`). The same went for the queue between the sockets
and the rank, where each connection could have 512 messages of any size. A limited credential now has 2 MiB, or a thousand messages, there over all its connections (`net/src/driver/intake.rs`). Here the connection does stop being read, but only until the rank has
taken in what came before, which waits for nobody.

**A wrong guess.** I charged 32 bytes for each reserved block id, and the simulator found a credential at four times its limit (seed 257 of the first hostile run): a small request could reserve 4,096 ids. The ledger had meanwhile come to keep
them as ranges, which is what is charged now. Read grants and ranges of ids still cannot be refused without stopping an honest session for good, so they can take a credential past its limit, by their own bound for each session.

**Left alone.** An evicted session's results are charged to nobody, since a dead client could never give them back. All tombstones together keep 524,288 results, and beyond that the oldest is forgotten, as it already was beyond 65,536 tombstones.
