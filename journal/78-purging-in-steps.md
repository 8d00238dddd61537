# Purging the largest file, and the longest queue

**Problem.** One step of the purge took 128 unlinked files, and up to 4,096 chunks of each, as one task and one record. It wrote
a row to the queue for every block. After `rm -r` of 130 files of 16 GiB that step outlasted the monitors' patience, each
successor began the same step, and nothing was ever freed. Evicting a session likewise wrote a row for each block id that it had
reserved, so 5,000 sessions with 4,096 ids each made 20 million rows. And one client that renewed its lease but never answered
the census stopped all purging, with no warning.

## The design (`0c6d507`)
- **A step ends at its budget, in the middle of a file if need be.** The file's row in the queue is then overwritten with the key to
  go on from. Starting each step at the file's first chunk would be simpler, but it would cross all the tombstones of the earlier
  steps, which makes the whole quadratic.
- **The inode goes first.** The old order removed chunks first and the inode last. With many steps, an old handle would read a
  half-purged file, and get zeros. Now it gets ESTALE, and the rest of the rows are deleted by key range, whatever kind they are.
- **Block ids are kept as ranges,** in a session's reservations and in the queues. Ending a session writes one row. A purge
  writes one for every 256 blocks.
- **Blocks have a queue of their own.** They need no census, so a dead client no longer keeps overwritten blocks for 45 s, and a data
  pool that is down no longer stops the purge of inodes. Four jobs of 32 deletions work on it, so one object that hangs holds up
  only its own job. What a truncation leaves behind is swept in the same steps, and frees its blocks through the same queue.

**Measured** with `tests/cluster/purge.rs`, which gives files all their rows and stores only each one's last block. The store was a local
one in memory, the build was the development one, and the machine's 32 cores had a load of about 150. So these are no speeds.

| Files | Result |
|---|---|
| 130 of 16 GiB, which used to wedge the rank | All freed in 53 s, with no takeover. A bystander's slowest safe create took 228 ms |
| 1,000 of 100 GiB | All 25.6 million rows were gone within 8 minutes, with no takeover. Blocks went at about 15,000 a second, and I stopped the run with more than half of them left, so it gave no figure for the bystander |

In the large run the holder took 4.2 GB, with a cache of 1 GiB and 500 threads for the local store, and it still grew by nearly 1 MB a second
when only deletions were left. [Entry 107](107-a-second-reading-of-the-rank.md) has the cause. Files that were removed meanwhile waited behind those rows, since the queue is served in order. The outside script in which thousands of
sessions reserve 4,096 ids and hang up now passes: the 3,078 that got their ids were evicted with no takeover, and a bystander waited 0.3 s under that load.

## The client that will not answer
A session that has renewed its lease for 45 s, on the very connection where it was asked, and still has not answered, is not
merely slow or cut off: an honest client answers before its next renewal.

My first version counted every renewal and evicted such a session, and the simulator failed 5 of 3,000 seeds with long outages or a
troubled store: it had evicted live clients. In the one that I traced, the journal was stalled, the census was waiting in the holder's
outbox, and renewals kept coming in. So only renewals that arrive while the holder has its own lease count.

That version landed (`0c6d507`), and I then replaced the eviction too, when the outside script for this case hung on the closed
connection. It made me see that evicting was needless. **The census now simply goes on without such a session,** and later ones do not
wait for it either, until it answers one. An eviction costs a client its unlinked files as well, and its early replies and locks
besides, and it needed an exception to the promise that only silence evicts.

A hostile client can still hold the purge up by reconnecting again and again, or by claiming to have 16 million files open.
`status` names the first after 90 s, and the log tells of the second. An administrator must then revoke it.
