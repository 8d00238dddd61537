# 164. A full store drops no accepted byte

## The problem
`write` succeeded once its bytes were buffered. If the store then refused them they were dropped, and the error went to a `close` that many programs leave to their exit. So `program > out; rm in`
lost both files with no crash at all ([A55](bug-A55-script-goes-on-after-a-lost-output.md)). Each mend guessed better who must hear, from process groups and their parents, and the file showed a size
without its bytes meanwhile ([B40](bug-B40-a-refused-write-vanishes-before-its-error.md), [B36](bug-B36-a-refused-write-fails-readers-for-long.md)).

## The options, all weighed on paper
| Option | Verdict |
|---|---|
| Every writer waits | `dd of=big; rm big` waits in `close` for the room that its own `rm` makes |
| Grant room ahead, as Lustre does | Ranks do not see uploads, and Ceph's figures lag by seconds. A grant would be no surer than a margin, and needs state for each of 12,000 clients |
| Only a margin | It is a guess: others can fill Ceph, and a small pool fills between two looks |
| **A margin, and hold what is refused all the same** | Chosen |

## The rule
- A rank tells its clients when either pool has no more than a margin left: a quarter of the reserve, and at most a thirty-second of the pool. That is 0.6% of a large Ceph pool. It is pushed, since an idle client asks nothing.
- A refused piece stays in its backlog, and is tried each second. While the rank says "full" it is tried only every sixteenth time, since each refusal releases a block id, which is a record. A call that needs it tries at once, so an `fsync` never gives a stale ENOSPC.
- Such calls fail with ENOSPC, which is no longer sticky. A close whose error reaches nobody waits, but only for its own process's bytes, and only if that has had no error since. Otherwise a shell's `rm` would wait at its exit for the shell's log.

## What was not obvious
- **The client itself kept the room from coming back.** It holds a file for as long as that has a backlog, so `rm big` would free nothing. Each try therefore begins with a look at the link count, which also covers a removal on another node.
- **Block ids.** A refused piece cannot keep its id: a part of it may have been stored under another key. With a new id it could wait behind later pieces that hold the last ones. So all later pieces give theirs up, which also frees their blocks.
- **A truncation must overtake the queue,** and may be refused, or abandoned while it is with the rank. So pieces are cut only at its answer, and nothing is tried until then.
- **Held bytes land long after their writer has failed,** perhaps under another's lock or on a rerun. A failed close and an unlock therefore make them late ones ([75](75-beneath-the-rerun.md)). Making them late at every ENOSPC was simpler, and was dropped: a writer that retries would have come under the bounded history of [A140](bug-A140-a-killed-jobs-records-are-dropped.md).
- **Reads of late bytes used to wait for their commit.** Held ones are laid over the file if every version since is this client's. Otherwise the read gives ENOSPC. At first `stat` counted them all the same, and a seed showed a size that another client's truncation had ended. It now leaves them out there: it cannot fail, since `rm` begins with it.
- **An append is not acknowledged until it is committed,** so a refused one is withdrawn. If it landed later, a program that tried again would have its record twice.
- New writes are refused only for the rank that has held bytes. For the whole client, one dead rank could have kept a hold alive, and all writes failing, after room was back.

## How it was checked
The simulator's judge no longer lets a refusal excuse a lost byte, and catches the breach `FullStoreDropsBytes`. `cases/store/full.py` stages the rest on mounts, with a pool that has room above the margin but not for the write.

A run of `rankfs chaos` on RADOS, with four full pools and 42 killed holders, then failed its judge of names twice: a small file's new contents showed after their `close` had given ENOSPC. That is now the rule, so the load
records such a close apart, and the judge lets it land later. A second run broke only the limit on bystanders' waits, as the first had too, on a machine with a load of 116.

## What is left
Stores through a mapping cannot be refused up front. Those beyond the buffers were at first lost with an error, and [now wait](bug-A313-stores-beyond-the-buffers-are-lost.md).
An exit that waits cannot be killed either: make room, or remove the file.

## Review
On real mounts, by someone who had not written it. Random writes, truncations, reads, syncs and closes of two files ran against a model for twelve runs of a minute, while the pool filled and emptied every second or two.
One read was wrong ([B310](bug-B310-a-refused-write-is-read.md)). Staging found [A310](bug-A310-exit-waits-for-the-room-that-its-script-would-make.md) and [A311](bug-A311-a-seal-loses-held-bytes.md), and gave what is left its cases: [A313](bug-A313-stores-beyond-the-buffers-are-lost.md) and [A314](bug-A314-disconnect-loses-held-bytes.md).
These held: a kill with held bytes, an eviction with them, an unlock that waits and passes them on, dense and sparse mappings, a rename over a held file, and appends of 1,000 buffers, each of which landed once or was refused.
Four users stalled on a stopped rank, and two others still wrote 100 MiB each to another rank in 0.6 s.

The change to the judge of names was too lax in one way: it let a client read its once held value for ever, even after others had replaced it. That now ends when another client has seen the value.
It does not demand that held bytes land, which the simulator and the cases do. `rankfs chaos --faults fill-store,kill-holder` on RADOS, with two full pools and 47 killed holders, broke only the limit on bystanders' waits, by up to 628 ms at a load of about 100.

**A second reader** attacked the mends of A310, A311, A312 and A315, and `contents/faults.rs`, for 22 minutes on the local store, beside [the stop](160-a-client-that-has-lost-something-stops.md#review). Ceph was not tried.
All that broke had to do with mappings, but for A310's `rename`: [A420](bug-A420-held-close-stores-are-withdrawn.md), [A421](bug-A421-a-store-that-undoes-a-held-one-is-lost.md), [A422](bug-A422-an-exit-does-not-wait-for-held-stores.md),
[B420](bug-B420-held-stores-undo-a-truncation.md) and [B421](bug-B421-a-refused-write-over-a-dirty-page-lands.md). After their mends, four runs of 200 s of random stores, writes and reads matched a model, through full pools and takeovers: 39,637 steps, 1,519 of them refused.

- **Bytes that were refused for a damaged pack** kept their script waiting, and landed, when their writer was a thread, slept, unlocked, called `execve` or `close_range`, or had a child that closed, read or ran a program.
  A stranger's `cat`, `stat`, `chmod`, `mv`, syncs, lock, append, `fallocate` and truncation to the same size did not end the hold.
- **A pool that turned read-only** made writes, appends and mappings wait, and `status` named it.
- **A seal** stayed refused through a takeover and an eviction. A312's and A315's cases passed, the first in a stricter form. Nothing new was tried against those two.

## Second review
This was of the mends of A313, A314, A420 to A422, B420 and B421, by somebody who wrote none of them, on the local store. It found nothing.
160 MiB of stalled stores landed whole after a killed holder, a paused mount with a killed program, an eviction, and a link or a move to another rank. They did not undo another node's truncation, though that does not end their wait.
Meanwhile another user could read, map, run, list and remove. A script waited for four children that had stored through a mapping whose descriptor was closed. A disconnect waited through a takeover and an eviction, and its bytes landed.
4,921 random stores, writes, syncs and truncations agreed with a model while the pool filled and emptied; 304 of them gave ENOSPC. The changed tests are stricter than those that they replace.
