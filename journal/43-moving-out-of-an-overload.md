# Moving out of an overload

**Problem.** With 15 ranks and 6,144 clients all on rank 0, the balancer chose well and then took minutes to move the
jobs' 24,600 directories ([31](31-the-balancer-under-real-load.md)). Three more runs moved about 200 a second, had 48 to
72% of the pinned throughput after two minutes, and never stopped. With 8 ranks and half the clients the same code
was done in a minute, so only the full size could judge a remedy.

**Causes,** from reading the code. They were mended together, so their shares are not known.

| Cause | Remedy |
|---|---|
| All chores together took one turn in the fair queue, like one session in 6,144 | Three lanes with equal shares of a turn's rows: sessions, peers and migrations |
| 64 moves at a time, each batch waiting for its slowest | A window of 1,024, with a bound on the bytes in flight |
| Each attempt planned the whole move, searched every session for readers, and began again when one had answered | A directory is vacated before it is planned, and one look through the grants serves all that wait |
| A file with several names never moved, so every job went on linking its reference from rank 0 | A file that has had three links follows its own directory, and leaves a stub that lasts |

*Many directories in one transaction* was not built. It saves messages, which were not the limit, and one slow client
would hold up the whole batch.

**Result.** 20,900 directories moved in the first 20 s, and it had 83% at two minutes (`75c8d96`).

**What went wrong next.**
- *It cut a job's working directory from the job,* to fill the last of an offer. The fault test in the simulator showed
  that on other seeds than its own. Now only a subtree that could fit nowhere is cut.
- *The first ranks to receive anything seemed hot,* since the rest had nothing yet, and passed it on in pieces. Now every
  rank rests while any is moving.
- *One run stopped at 85%, with rank 0 at more than twice the others* (`9f8ffdd`). Three directories that seemed to be
  references had stayed behind their parents, and a rank with a move unfinished offered nothing more. Now only a move that
  makes progress counts as moving. And a script, in which five ranks keep linking one file, showed that the links could
  starve even a `chmod`. That had four causes:
  1. The peers' new lane let a link take the lock before the waiter ran. Woken waiters now go first, in order.
  2. A waiter shut newcomers out once, and was not woken to do so again.
  3. It shut them out for 50 ms, and holders on busy ranks need longer. The gate now stays closed while they keep leaving.
  4. A waiter whose turn had come lost it if it needed a cold block. The lock is now kept free for it, for 200 ms at most.

My first script for that passed without any remedy: one coordinator's links commit in batches, which leave gaps.

**Now** it has 82 to 95% at two minutes, and has stopped by 110 s (`docs/scale.md`, which also says why it stays off).

**A large directory** gains less, since its steps still follow one another. With 1,024 names to a step instead of 256,
3 million entries moved in 68 s instead of 109 on one machine, and in 92 s instead of 143 on another (RADOS, `915ddd4`
against `9f8ffdd`, which has other work on speed too). Other clients waited 87 ms at most.
